// The collection of one 2+2 stripe from listings that omit nodes outside its group. A put may have
// relied on the stripe, and then has marked all four fragments. Members are replaced while their
// former holders are down or have left the table, and are rolled back or wiped, also more than two
// at a time. A member that sees no trace of the stripe cannot list its fragment as unrecoverable.
// Invariants: a listed stripe on which a put has relied is never taken for a partial one, and while
// at most two members have been lost at a time, an accepted listing has its mark.
// Left out: the rounds of puts and retirements (stripe_collection.pml), and liveness.
//
// check: pass
// check: fail -DWITHOUT_SYNCHRONIZED_MEMBERS
// check: fail -DWITHOUT_UNRECOVERABLE_FRAGMENTS
// check: fail -DWITHOUT_COMPARISON_AFTER_RETURN

// Each set has one bit per fragment index.
byte stored, marked, former_stored, former_marked, departed, unrecoverable, lost;
byte synchronized = 15, fault_count;
bool is_relied_on, has_excess_loss;

#define count(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1))
#ifdef WITHOUT_SYNCHRONIZED_MEMBERS
#define may_omit_nodes true
#else
#define may_omit_nodes (count(synchronized) >= 3)
#endif
#ifdef WITHOUT_UNRECOVERABLE_FRAGMENTS
#define is_partial (synchronized & ~stored)
#else
#define is_partial (synchronized & ~stored & ~unrecoverable)
#endif

inline compare_group(listed, listed_marks) {
  unrecoverable = unrecoverable & ~own;
  if
  :: stored & own
  :: !(stored & own) && count(listed) >= 2 -> stored = stored | own
  :: else ->
     unrecoverable = unrecoverable |
                     (is_partial || !(listed | unrecoverable & synchronized) -> 0 : own)
  fi;
  marked = marked | (listed_marks -> stored & own : 0);
  synchronized = synchronized | own;
  lost = (synchronized == 15 -> 0 : lost)
}

proctype run_member(byte own) {
end:
  do
  :: atomic {
       fault_count < 5;
       fault_count++; synchronized = synchronized & ~own; marked = marked & ~own;
       lost = lost | own; has_excess_loss = has_excess_loss || count(lost) > 2;
       if :: stored = stored & ~own :: true fi
     }
  :: d_step {
       fault_count < 5;
       fault_count++; synchronized = 0;
       former_stored = former_stored | (stored & own); stored = stored & ~own;
       former_marked = former_marked | (marked & own); marked = marked & ~own
     }
  :: d_step {
       fault_count < 5;
       fault_count++; synchronized = 0;
       departed = departed | (stored & own); stored = stored & ~own; marked = marked & ~own;
       lost = lost | own; has_excess_loss = has_excess_loss || count(lost) > 2
     }
  :: d_step {
       departed & own;
       departed = departed & ~own; former_stored = former_stored | own;
#ifndef WITHOUT_COMPARISON_AFTER_RETURN
       synchronized = 0
#endif
     }
  :: d_step { !(synchronized & own) && may_omit_nodes -> compare_group(stored, marked) }
  :: d_step {
       !(synchronized & own) -> compare_group((stored | former_stored), (marked | former_marked))
     }
  od
}

init {
  atomic {
    if
    :: stored = 15; marked = 15; is_relied_on = true
    :: stored = 1
    fi;
    run run_member(1); run run_member(2); run run_member(4); run run_member(8)
  }
  assert(!is_relied_on || (!(is_partial && (stored | former_stored)) &&
                           (!may_omit_nodes || marked || has_excess_loss)))
}
