// A large write whose fragments are the payload of its log entry. One hash; stripes with one
// fragment on each of two nodes, and a set of locators. A stripe that lacks a fragment counts as
// unreadable, so the model also finds an undetected loss of redundancy. A second writer puts the
// same block in the ordinary way. A look-up may miss any locator.
// Invariants: while the entry is unfolded, its stripe or one with a locator is complete, unless the
// entry counts as degraded. While a root refers to the hash, a stripe with a locator is complete.
// Left out: the rounds in which a collector drops a stripe (stripe_collection.pml), and losses after
// a probe (durable_offsets.pml). The marking of a fenced stream equals that of a live one.
//
// check: pass
// check: fail -DENTRY_PRECEDES_LAST_FRAGMENT
// check: fail -DWITHOUT_EPOCH_CHECK
// check: fail -DWITHOUT_MARKING
// check: fail -DWITHOUT_PROBES
// check: fail -DWITHOUT_DEGRADED_STATE
// check: fail -DDISCARD_SHARED_STRIPE
#define MAX_EPOCH 2
#define STRIPE_COUNT 3
#define PAYLOAD 1

// Each set has one bit per stripe. used and used_locators are the put marks of gc_epoch.
byte stored[2], used[2], locators, used_locators;
byte gc_epoch, stream_epoch, entry_epoch, next_stripe = 1;
bool is_unfolded, is_degraded, has_root[2];
bool is_private = true, is_probed;

#define complete_stripes (stored[0] & stored[1])

#define select_stripe(variable, stripes) \
  if \
  :: (stripes) & 1 -> variable = 1 \
  :: (stripes) & 2 -> variable = 2 \
  :: (stripes) & 4 -> variable = 4 \
  fi

// A request of an older epoch reaches a node that has not heard of the newest.
#define mark(set, stripe) set = set | (epoch == gc_epoch -> stripe : 0)

inline put_fragment(n) {
  atomic { stored[n] = stored[n] | target; mark(used[n], target) }
}

inline probe_fragment(n) {
  atomic {
    is_probed = is_probed || target == PAYLOAD;
    target = target & stored[n];
    mark(used[n], target)
  }
}

// Leaves target zero if it fails. source is zero or an unpublished stripe.
inline put_block(source) {
  if
  :: atomic { select_stripe(target, locators) }
     probe_fragment(0); probe_fragment(1)
  :: atomic { source -> target = source }
#ifndef WITHOUT_PROBES
     probe_fragment(0); probe_fragment(1)
#endif
  :: d_step { next_stripe < STRIPE_COUNT -> target = 1 << next_stripe; next_stripe++ }
     put_fragment(0); put_fragment(1)
  fi;
  atomic { locators = locators | target; mark(used_locators, target) }
}

inline append_entry() {
#ifdef WITHOUT_EPOCH_CHECK
  d_step { is_unfolded = true; entry_epoch = epoch }
#else
  d_step { is_unfolded = (epoch == stream_epoch); entry_epoch = epoch }
#endif
}

active proctype run_server() {
  byte epoch, target;
  atomic { epoch = stream_epoch; target = PAYLOAD }
  put_fragment(0);
#ifdef ENTRY_PRECEDES_LAST_FRAGMENT
  append_entry();
  put_fragment(1);
#else
  put_fragment(1);
  append_entry();
#endif
end:
  do
  :: atomic { is_unfolded -> epoch = gc_epoch }
     put_block(PAYLOAD);
     atomic {
       if
       :: target && epoch == gc_epoch -> has_root[0] = true; is_unfolded = false; break
       :: else -> is_private = false; target = 0; epoch = 0
       fi
     }
  od;
#ifdef DISCARD_SHARED_STRIPE
  is_private = true;
#endif
  if
  :: is_private && target != PAYLOAD ->
     stored[0] = stored[0] & ~PAYLOAD;
     stored[1] = stored[1] & ~PAYLOAD
  :: else
  fi
}

active proctype run_other_writer() {
  byte epoch, target;
  epoch = gc_epoch;
end:
  put_block(0);
  d_step { has_root[1] = target && epoch == gc_epoch; epoch = 0; target = 0 }
}

// A stripe is dropped if no fragment is used, and its block is dead or has been put elsewhere.
inline collect_stripe() {
  atomic {
    select_stripe(victim, (stored[0] | stored[1]) & ~(used[0] | used[1]));
    if
    :: !is_marked || (complete_stripes & used[0] & used[1] & used_locators) ->
       stored[0] = stored[0] & ~victim;
       stored[1] = stored[1] & ~victim
    :: else
    fi;
    victim = 0
  }
}

active proctype run_cycles() {
  byte epoch, target, victim;
  bool is_marked, has_unmarked_entry;
end_cycles:
  do
  :: d_step {
       gc_epoch < MAX_EPOCH ->
       gc_epoch++; epoch = gc_epoch; is_marked = has_root[0] || has_root[1];
       used[0] = 0; used[1] = 0; used_locators = 0
     }
     d_step {
       stream_epoch = epoch;
       has_unmarked_entry = is_unfolded && entry_epoch < epoch;
       is_private = is_private && !has_unmarked_entry
     }
#ifndef WITHOUT_MARKING
     do
     :: has_unmarked_entry ->
end_marking:
        put_block(PAYLOAD);
        d_step { has_unmarked_entry = !target; target = 0 }
     :: else -> break
     od;
#endif
     locators = (is_marked -> locators : locators & used_locators);
     do
     :: collect_stripe()
     :: break
     od
  od
}

active proctype run_environment() {
  do
  :: has_root[0] = false
  :: has_root[1] = false
  :: d_step {
       // A rollback that no recorded offset reveals. It ends the put session.
       !is_probed && !is_degraded && (stored[0] & PAYLOAD) ->
       stored[0] = stored[0] & ~PAYLOAD;
#ifndef WITHOUT_DEGRADED_STATE
       is_degraded = true
#endif
     }
  :: assert(!is_unfolded || is_degraded || (complete_stripes & (PAYLOAD | locators)))
  :: assert(!(has_root[0] || has_root[1]) || (complete_stripes & locators))
  od
}
