// Deduplication against stripes, and their compaction. One hash, and STRIPE_COUNT stripes with one
// fragment on each of two nodes. A stripe that lacks a fragment counts as unreadable, so the model
// also finds an undetected loss of redundancy. A third node holds the locators. Nodes restart, which ends
// retirements and can undo a drop; one at a time is rolled back, which loses its marks.
// No rollback is detected, so every holder must merge marks, even one that is no longer a member.
// Invariant: while a root refers to the hash, some stripe has a locator and all its fragments.
// Left out: replicated objects, clones and references in the log (gc_epoch.pml), lost fragments and
// changes of members (stripe_repair.pml), and liveness.
//
// check: pass -DMAX_EPOCH=1 -DMAX_RESTART_COUNT=4
// check: pass -DMAX_RESTART_COUNT=1
// check: pass -DCOMPACTOR_COUNT=2 -DWRITER_COUNT=0
// check: pass -DCOMPACTOR_COUNT=2 -DWRITER_COUNT=0 -DMAX_EPOCH=1 -DMAX_RESTART_COUNT=3
// check: fail -DCOMPACTOR_COUNT=2 -DWRITER_COUNT=0 -DMAX_EPOCH=1 -DMAX_RESTART_COUNT=3 -DSHARE_RETIREMENTS
// check: fail -DWITHOUT_PROBES
// check: fail -DWITHOUT_USE_CHECK
// check: fail -DWITHOUT_CURRENT_MARKS
// check: fail -DENUMERATE_FROM_LOCATORS
// check: fail -DMAX_EPOCH=1 -DMAX_RESTART_COUNT=2 -DWITHOUT_SECOND_RETIREMENT
// check: fail -DMAX_EPOCH=1 -DMAX_RESTART_COUNT=2 -DWITHOUT_RETIREMENT_CHECK
// check: fail -DMAX_EPOCH=1 -DMAX_RESTART_COUNT=2 -DWITHOUT_LOCATOR_USE_CHECK
// check: fail -DMAX_EPOCH=1 -DMAX_RESTART_COUNT=2 -DWITHOUT_SECOND_PROBE
// check: fail -DMAX_EPOCH=1 -DMAX_RESTART_COUNT=2 -DWITHOUT_MARK_MERGE
// check: fail -DMAX_EPOCH=1 -DMAX_RESTART_COUNT=2 -DRETIRE_ONLY_LISTED
// check: fail -DMAX_EPOCH=1 -DMAX_RESTART_COUNT=4 -DPUT_SPANS_RESTARTS
// check: fail -DMAX_EPOCH=1 -DMAX_RESTART_COUNT=4 -DRETIREMENT_SPANS_RESTARTS
#ifndef STRIPE_COUNT
#define STRIPE_COUNT 2
#endif
#ifndef MAX_EPOCH
#define MAX_EPOCH 2
#endif
#ifndef WRITER_COUNT
#define WRITER_COUNT 1
#endif
#ifndef COMPACTOR_COUNT
#define COMPACTOR_COUNT 1
#endif
#ifndef MAX_RESTART_COUNT
#define MAX_RESTART_COUNT 0
#endif
#define OWNER 2

// Each set has one bit per stripe. The records of OWNER are locators. The first stripe exists.
byte stored[3] = 1, node_epoch[3], used[3], retired[2], droppable[2], dropped[2];
bool is_rolled_back[2];
byte gc_epoch, next_stripe = 1, restart_count;
bool has_root = true, is_marked[MAX_EPOCH + 1] = true;

inline observe_epoch(n, e) {
  if
  :: e > node_epoch[n] -> node_epoch[n] = e; used[n] = 0
  :: else
  fi
}

#define select_stripe(variable, stripes) \
  if :: stripes & 1 -> variable = 1 :: stripes & 2 -> variable = 2 :: stripes & 4 -> variable = 4 fi

// A process notices the restarts of a node between any two of that node's responses.
bool has_restarted[8] = true;
#define watch_node(n) has_restarted[4 * n + _pid] = false
#define is_restart_noticed(n) has_restarted[4 * n + _pid]

inline put_record(n) {
  d_step { observe_epoch(n, epoch); stored[n] = stored[n] | target; used[n] = used[n] | target }
}

inline probe_fragment(n) {
  d_step {
    observe_epoch(n, epoch);
    if
    :: stored[n] & ~retired[n] & target -> used[n] = used[n] | target
    :: else -> target = 0
    fi
  }
}

inline confirm_fragment(n) {
  atomic {
    probe_fragment(n);
#ifndef PUT_SPANS_RESTARTS
    target = (is_restart_noticed(n) -> 0 : target);
#endif
    has_restarted[4 * n + _pid] = true
  }
}

// Leaves target zero if it fails. The look-up may miss any locator.
inline put_block() {
  if
  :: atomic { select_stripe(target, stored[OWNER]) }
#ifndef WITHOUT_PROBES
     atomic { probe_fragment(0); watch_node(0) }
     atomic { probe_fragment(1); watch_node(1) }
#endif
  :: d_step { next_stripe < STRIPE_COUNT -> target = 1 << next_stripe; next_stripe++ }
     atomic { put_record(0); watch_node(0) }
     atomic { put_record(1); watch_node(1) }
  fi;
#if !defined(WITHOUT_PROBES) && !defined(WITHOUT_SECOND_PROBE)
  if
  :: put_record(OWNER); confirm_fragment(0); confirm_fragment(1)
  :: confirm_fragment(1); confirm_fragment(0); put_record(OWNER)
  fi
#else
  put_record(OWNER)
#endif
}

active [WRITER_COUNT] proctype run_writer() {
  byte epoch, target;
  epoch = gc_epoch;
  put_block();
  d_step { has_root = has_root || (target && epoch == gc_epoch); epoch = 0; target = 0 }
}

#ifdef WITHOUT_CURRENT_MARKS
#define is_epoch_current(n) true
#else
#define is_epoch_current(n) (node_epoch[n] == epoch)
#endif

inline list_fragment(n) {
  d_step { observe_epoch(n, epoch); is_listed[n] = (stored[n] & source) != 0 }
}

#ifdef RETIRE_ONLY_LISTED
#define is_retired_at(n) is_listed[n]
#else
#define is_retired_at(n) true
#endif

// Each compactor has four bits of droppable.
#ifdef SHARE_RETIREMENTS
#define own_shift 0
#else
#define own_shift (4 * (_pid % 2))
#endif

inline retire_fragment(n) {
  d_step {
    if
    :: is_retired_at(n) ->
       source = (is_epoch_current(n) -> source : 0);
       retired[n] = retired[n] | source;
#ifndef WITHOUT_USE_CHECK
       source = source & ~used[n];
#endif
       droppable[n] = droppable[n] | (source << own_shift)
    :: else
    fi
  }
}

inline confirm_retirement(n) {
  atomic {
    retire_fragment(n);
#ifndef RETIREMENT_SPANS_RESTARTS
    source = (is_retired_at(n) && is_restart_noticed(n) -> 0 : source);
#endif
    has_restarted[4 * n + _pid] = true
  }
}

inline drop_fragment(n) {
  d_step {
    target = (is_listed[n] && is_epoch_current(n) -> source & stored[n] : 0);
#ifndef WITHOUT_RETIREMENT_CHECK
    target = target & (droppable[n] >> own_shift);
#endif
    stored[n] = stored[n] & ~target;
    retired[n] = retired[n] & ~target;
    droppable[n] = droppable[n] & ~(target | (target << 4));
    dropped[n] = dropped[n] | (MAX_RESTART_COUNT > 0 -> target : 0);
    target = 0;
    is_listed[n] = false
  }
}

// Compactors hold no lock, and can pause without limit.
active [COMPACTOR_COUNT] proctype run_compactor() {
  byte epoch, source, target;
  bool is_listed[2];
  atomic { gc_epoch > 0; epoch = gc_epoch; select_stripe(source, (stored[0] | stored[1])) }
  list_fragment(1); list_fragment(0);
  atomic { retire_fragment(1); watch_node(1) }
  atomic { retire_fragment(0); watch_node(0) }
#ifndef WITHOUT_SECOND_RETIREMENT
  confirm_retirement(1); confirm_retirement(0);
#endif
  if
  :: source && is_marked[epoch] && is_listed[0] && is_listed[1] ->
     put_block();
     d_step { source = (target -> source : 0); target = 0 }
#ifdef ENUMERATE_FROM_LOCATORS
  :: true
#else
  :: else
#endif
  fi;
  drop_fragment(0); drop_fragment(1);
  d_step {
    observe_epoch(OWNER, epoch);
#ifndef WITHOUT_LOCATOR_USE_CHECK
    source = source & ~used[OWNER];
#endif
    stored[OWNER] = stored[OWNER] & ~(is_epoch_current(OWNER) -> source : 0);
    epoch = 0; source = 0
  }
}

inline change_node(n) {
  if
  :: node_epoch[n] < gc_epoch -> observe_epoch(n, gc_epoch)
  :: restart_count < MAX_RESTART_COUNT ->
     restart_count++; retired[n] = 0; droppable[n] = 0; observe_epoch(n, gc_epoch);
     has_restarted[4 * n] = true; has_restarted[4 * n + 1] = true; has_restarted[4 * n + 2] = true;
     if :: stored[n] = stored[n] | dropped[n] :: true fi;
     if
     :: !is_rolled_back[1 - n] -> is_rolled_back[n] = true; used[n] = 0
     :: true
     fi
  :: is_rolled_back[n] ->
     is_rolled_back[n] = false;
#ifndef WITHOUT_MARK_MERGE
     observe_epoch(n, node_epoch[1 - n]);
     used[n] = used[n] | (node_epoch[n] == node_epoch[1 - n] -> used[1 - n] & stored[n] : 0)
#endif
  fi
}

active proctype run_environment() {
  do
  :: d_step { gc_epoch < MAX_EPOCH -> gc_epoch++; is_marked[gc_epoch] = has_root }
  :: has_root = false
  :: atomic { change_node(0) }
  :: atomic { change_node(1) }
  :: d_step {
       observe_epoch(OWNER, gc_epoch);
       stored[OWNER] = stored[OWNER] & (is_marked[gc_epoch] -> 7 : used[OWNER])
     }
  :: assert(!has_root || (stored[0] & stored[1] & stored[OWNER]))
  od
}
