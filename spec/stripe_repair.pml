// The put of one 2+2 stripe, while members are wiped, rolled back or replaced, and repaired. A
// former member keeps responding to the writer, whose table is the first.
// Invariant: a committed stripe is decodable, and has four fragments while the health is ok.
// Left out: collection (stripe_collection.pml), handoff by former members, and liveness.
//
// check: pass
// check: fail -DWITHOUT_PROBE
// check: fail -DACCEPT_STALE_TABLE
// check: fail -DWITHOUT_REPAIR_AFTER_RESTART
// check: fail -DREPAIR_ONLY_INDEXED
bool has_fragment[4], is_lost[4], is_replaced[4], has_new_table[4];
byte acknowledged_count, probed_count, loss_count;
byte recent_loss_count;  // A loss counts until the health is ok again.

#define count(array) (array[0] + array[1] + array[2] + array[3])
#ifdef WITHOUT_PROBE
#define is_committed (acknowledged_count == 4)
#else
#define is_committed (probed_count == 4)
#endif
#ifdef ACCEPT_STALE_TABLE
#define accepts_request true
#else
#define accepts_request (is_replaced[index] || !has_new_table[index])
#endif

active [4] proctype write_fragment() {
  byte index = _pid;
end_put:
  atomic {
    accepts_request;
    has_fragment[index] = has_fragment[index] || !is_replaced[index];
    acknowledged_count++
  }
end_probe:
  atomic {
    acknowledged_count == 4 && accepts_request && (has_fragment[index] || is_replaced[index]);
    probed_count++
  }
}

active [4] proctype run_member() {
  byte index = _pid - 4, peer, listed_count;
end:
  do
  :: atomic {
       loss_count < 3 && recent_loss_count < 2;
       loss_count++; recent_loss_count++; has_fragment[index] = false; is_lost[index] = true;
       if
       :: is_replaced[index] = true
#ifdef WITHOUT_REPAIR_AFTER_RESTART
       :: peer = 4
#else
       :: true
#endif
       fi
     }
     do
     :: d_step {
          peer < 4;
          has_new_table[peer] = has_new_table[peer] || is_replaced[index];
          listed_count = listed_count + has_fragment[peer];
          peer++
        }
     :: peer == 4 -> break
     od;
     atomic {
#ifdef REPAIR_ONLY_INDEXED
       listed_count = (is_committed -> listed_count : 0);
#endif
       has_fragment[index] = has_fragment[index] || listed_count >= 2;
       is_lost[index] = false; peer = 0; listed_count = 0;
       recent_loss_count = (count(is_lost) > 0 -> recent_loss_count : 0)
     }
  od
}

active proctype check_invariant() {
  assert(!is_committed || count(has_fragment) + count(is_lost) >= 4)
}
