// Recovery of a log batch that is erasure-coded, so that any two of its five fragments determine it.
// It checks that an acknowledged batch is recovered, and that a recovered one survives two losses.
//
// The model has one batch and one segment. Sets of members are bit masks. A writer that cannot reach
// four members falls back to whole copies. log.pml covers rolls and loss marks.
//
// check: pass -DLOSS_COUNT=2
// check: pass -DLOSS_COUNT=0 -DRECOVERER_COUNT=2
// check: fail -DLOSS_COUNT=2 -DWITHOUT_FOUR_FRAGMENTS
// check: fail -DLOSS_COUNT=2 -DWITHOUT_WHOLE_TAIL_COPIES
// check: fail -DLOSS_COUNT=2 -DWITHOUT_START_COUNTS

#ifndef RECOVERER_COUNT
#define RECOVERER_COUNT 1
#endif
#ifdef WITHOUT_FOUR_FRAGMENTS
#define FRAGMENT_QUORUM 3
#else
#define FRAGMENT_QUORUM 4
#endif

#define ALL_MEMBERS 31
#define COUNT(set) \
  (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1) + ((set) >> 4 & 1))

mtype = {undecided, present, absent};
mtype recorded_end = undecided;  // In etcd.

// A whole copy also counts as its member's fragment.
byte fragment_holders, copy_holders;
byte accepted_fragments, accepted_copies;  // As the writer has been told.
byte sealed, restarted;
bool is_acknowledged;
byte node;  // A temporary of one atomic step.

inline choose_node() {
  if
  :: node = 1
  :: node = 2
  :: node = 4
  :: node = 8
  :: node = 16
  fi
}

inline check_invariants() {
  assert(!is_acknowledged || recorded_end != absent);
  assert((!is_acknowledged && recorded_end != present) || copy_holders != 0 ||
         COUNT(fragment_holders) >= 2);
  node = 0
}

active proctype writer() {
end:
  do
  :: atomic {
      choose_node();
      if
      // Members are interchangeable, so they are numbered in the order of their first append.
      :: !((sealed | restarted) & node) && node <= accepted_fragments + 1 ->
        fragment_holders = fragment_holders | node;
        accepted_fragments = accepted_fragments | node;
        if
        :: copy_holders = copy_holders | node; accepted_copies = accepted_copies | node
        :: skip
        fi
      :: else
      fi;
      is_acknowledged =
          COUNT(accepted_fragments) >= FRAGMENT_QUORUM || COUNT(accepted_copies) >= 3;
      check_invariants()
    }
  od
}

// A member that forgets is not detected as lost.
active proctype faults() {
end:
  do
  :: atomic {
      COUNT(restarted) < LOSS_COUNT ->
      choose_node();
      restarted = restarted | node;
      fragment_holders = fragment_holders & ~node;
      copy_holders = copy_holders & ~node;
      check_invariants()
    }
  od
}

#ifdef WITHOUT_START_COUNTS
#define IS_INTACT(node) true
#else
#define IS_INTACT(node) !(restarted & node)
#endif

// Sends whole copies to the lowest members that lack one, until three have had one.
inline copy_batch() {
end_copying:
  do
  :: COUNT(seen_copies) >= 3 -> break
  :: atomic {
      COUNT(seen_copies) < 3 ->
      node = ~seen_copies & (seen_copies + 1);
      seen_copies = seen_copies | node;
      sealed = sealed | node;
      fragment_holders = fragment_holders | node;
      copy_holders = copy_holders | node;
      node = 0
    }
  od
}

active [RECOVERER_COUNT] proctype recoverer() {
  byte replied, intact_count, seen_fragment_count, seen_copies;
  mtype found_end = absent;

end_sealing:
  do
  :: atomic {
      choose_node();
      if
      :: ~replied & node ->
        sealed = sealed | node;
        replied = replied | node;
        intact_count = intact_count + IS_INTACT(node);
        seen_fragment_count = seen_fragment_count + ((fragment_holders & node) != 0);
        seen_copies = seen_copies | (copy_holders & node)
      :: else
      fi;
      node = 0
    }
  :: intact_count >= 3 || replied == ALL_MEMBERS -> break
  od;
  if
  :: seen_copies != 0 || seen_fragment_count >= 2 ->
    found_end = present;
#ifndef WITHOUT_WHOLE_TAIL_COPIES
end_decoding:
    copy_holders != 0 || COUNT(fragment_holders) >= 2;
    copy_batch()
#endif
  :: else
  fi;
  atomic {
    recorded_end = (recorded_end == undecided -> found_end : recorded_end);
    check_invariants()
  }
}
