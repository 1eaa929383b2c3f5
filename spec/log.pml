// The log's append, roll, seal and recovery, with concurrent recoverers and nodes that restart or
// forget. It checks that the recorded end covers every acknowledged batch, that all recoverers
// serve the same end, and that every served batch survives two losses.
//
// Sets of nodes are bit masks. A request takes effect at any time after it is sent, or never, and
// so does its reply. Leases, folding and the acknowledged number in batches are left to the
// simulator. Each run below enables as many features as an exhaustive search can afford.
//
// Five members, two of which forget, detected or not:
// check: pass -DLOSS_COUNT=2
// check: pass -DLOSS_COUNT=2 -DFIRST_MEMBERS=15 -DNODE_COUNT=4 -DMAX_RESTART_COUNT=4
// Two recoverers:
// check: pass -DRECOVERER_COUNT=2 -DFIRST_MEMBERS=15 -DNODE_COUNT=4 -DLOSS_COUNT=1
// check: pass -DRECOVERER_COUNT=2 -DFIRST_MEMBERS=7 -DNODE_COUNT=4 -DLOSS_COUNT=2
// check: pass -DRECOVERER_COUNT=2 -DFIRST_MEMBERS=15 -DNODE_COUNT=4 -DBATCH_COUNT=2
// A roll from nodes {0, 1, 2} to {2, 3, 4}:
// check: pass -DROLL -DFIRST_MEMBERS=7 -DRECOVERER_COUNT=2
// check: pass -DROLL -DFIRST_MEMBERS=7 -DLOSS_COUNT=1
// check: pass -DROLL -DFIRST_MEMBERS=7 -DBATCH_COUNT=2
// The stream starts with an idle mark:
// check: pass -DIDLE_MARK -DLOSS_COUNT=2
// check: pass -DIDLE_MARK -DROLL -DFIRST_MEMBERS=7 -DLOSS_COUNT=1
// Three detected losses may block recovery, but never shorten the log:
// check: pass -DLOSS_COUNT=3 -DFIRST_MEMBERS=15 -DNODE_COUNT=4
// Mutants:
// check: fail -DWITHOUT_THREE_COPIES
// check: fail -DWITHOUT_ALL_MEMBERS -DIDLE_MARK -DLOSS_COUNT=1
// check: fail -DWITHOUT_SEAL_QUORUM
// check: fail -DWITHOUT_RESTART_SEALS -DLOSS_COUNT=1
// check: fail -DWITHOUT_START_COUNT_CHECK -DLOSS_COUNT=1
// check: fail -DWITHOUT_LOSS_MARKS -DLOSS_COUNT=3 -DFIRST_MEMBERS=15 -DNODE_COUNT=4
// check: fail -DWITHOUT_TAIL_COPIES -DLOSS_COUNT=1
// check: fail -DWITHOUT_FINAL_END -DRECOVERER_COUNT=2
// check: fail -DWITHOUT_COPIES_IN_ONE_SEGMENT -DROLL -DFIRST_MEMBERS=7
// check: fail -DWITHOUT_LEAVING_BEFORE_CLOSING -DROLL -DFIRST_MEMBERS=7
// check: fail -DWITHOUT_SEALING_EVERY_SEGMENT -DROLL -DFIRST_MEMBERS=7

#ifndef NODE_COUNT
#define NODE_COUNT 5
#endif
#ifndef FIRST_MEMBERS
#define FIRST_MEMBERS 31
#endif
#define SECOND_MEMBERS 28
#ifndef BATCH_COUNT
#define BATCH_COUNT 1
#endif
#ifndef RECOVERER_COUNT
#define RECOVERER_COUNT 1
#endif
// The number of nodes that may forget, each time at a restart.
#ifndef LOSS_COUNT
#define LOSS_COUNT 0
#endif
#ifndef MAX_RESTART_COUNT
#define MAX_RESTART_COUNT LOSS_COUNT
#endif

#ifdef WITHOUT_THREE_COPIES
#define WRITE_QUORUM 2
#else
#define WRITE_QUORUM 3
#endif
#ifdef WITHOUT_SEAL_QUORUM
#define MAX_UNSEALED_COUNT 3
#else
#define MAX_UNSEALED_COUNT 2
#endif

#define NO_END 255
#define COUNT(set) \
  (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1) + ((set) >> 4 & 1))
#define MEMBERS(segment) (segment == 0 -> FIRST_MEMBERS : SECOND_MEMBERS)

// The stream's record in etcd.
bool is_fenced;
byte segment_count = 1;
bool is_first_closed;
byte recorded_acknowledged_count;  // From first_batch and last_batch of the segments.
byte recorded_end = NO_END;
#ifdef IDLE_MARK
bool is_idle = true;
#else
#define is_idle false
#endif

// The log nodes.
byte holders[BATCH_COUNT];
byte sealed;        // In memory only.
byte restarted[2];  // Per segment: the start count differs from the recorded one.
byte marked[2];     // Per segment: a loss mark covers the recorded start count.
byte forgetful;     // The nodes that have ever forgotten; no process reads this.

// The writer.
byte current_segment;
byte acknowledged_count;
byte accepted[BATCH_COUNT];  // The nodes whose acknowledgement the writer may count.
byte first_end;
byte addressed;

byte served_end = NO_END;

// Temporaries of one atomic step, which resets them.
byte node, batch, segment;

inline reset_temporaries() {
  node = 0;
  batch = 0;
  segment = 0
}

inline choose_node() {
  if
  :: node = 1
  :: node = 2
  :: node = 4
  :: node = 8
  :: NODE_COUNT > 4 -> node = 16
  fi
}

inline choose_batch() {
  if
  :: batch = 0
  :: batch = BATCH_COUNT - 1
  fi
}

inline check_invariants() {
  assert(recorded_end == NO_END || recorded_end >= acknowledged_count);
  for (batch : 0 .. BATCH_COUNT - 1) {
    assert(served_end == NO_END || batch >= served_end || COUNT(forgetful) > 2 ||
           holders[batch] != 0)
  }
  reset_temporaries()
}

#ifdef WITHOUT_RESTART_SEALS
#define REFUSES(segment) (sealed & node)
#else
#define REFUSES(segment) ((sealed | restarted[segment]) & node)
#endif

// With one segment and one batch the nodes are interchangeable, so they are numbered in the order
// in which they first accept the batch.
#if defined(ROLL) || BATCH_COUNT > 1
#define IS_SYMMETRIC false
#else
#define IS_SYMMETRIC true
#endif
#define IS_NEXT_NODE (!IS_SYMMETRIC || node <= addressed + 1)

// A request to the first segment can arrive after the writer has left it.
inline deliver_append() {
  choose_node();
  choose_batch();
  if
  :: segment = 0
  :: segment = current_segment
  fi;
  if
  :: (MEMBERS(segment) & node) && !REFUSES(segment) && IS_NEXT_NODE ->
    addressed = addressed | (IS_SYMMETRIC -> node : 0);
    holders[batch] = holders[batch] | node;
    if
    :: segment == current_segment && batch >= acknowledged_count ->
      accepted[batch] = accepted[batch] | node
    :: else
    fi
  :: else
  fi
}

#ifdef WITHOUT_ALL_MEMBERS
#define REQUIRED_COUNT WRITE_QUORUM
#else
#define REQUIRED_COUNT \
  (is_idle && acknowledged_count == 0 -> COUNT(MEMBERS(current_segment)) : WRITE_QUORUM)
#endif

active proctype writer() {
end:
  do
  :: atomic { deliver_append(); reset_temporaries() }
  :: atomic {
      acknowledged_count < BATCH_COUNT && COUNT(accepted[acknowledged_count]) >= REQUIRED_COUNT ->
      accepted[acknowledged_count] = 0;
      acknowledged_count++;
      check_invariants()
    }
#ifdef IDLE_MARK
  :: atomic { !is_fenced && is_idle -> is_idle = false }
#endif
#ifdef ROLL
  :: atomic {
      !is_fenced && segment_count == 1 ->
      segment_count = 2;
      restarted[1] = 0;
      marked[1] = 0;
#ifdef WITHOUT_LEAVING_BEFORE_CLOSING
      is_first_closed = true;
#endif
      recorded_acknowledged_count = acknowledged_count
    }
  :: atomic {
      segment_count == 2 && current_segment == 0 ->
      current_segment = 1;
#ifndef WITHOUT_COPIES_IN_ONE_SEGMENT
      for (batch : 0 .. BATCH_COUNT - 1) { accepted[batch] = 0 }
#endif
      first_end = acknowledged_count;
      reset_temporaries()
    }
  :: atomic {
      !is_fenced && current_segment == 1 && !is_first_closed ->
      is_first_closed = true;
      recorded_acknowledged_count = first_end
    }
#endif
  od
}

#define MARK_SEGMENTS(sets) \
  for (segment : 0 .. segment_count - 1) { \
    sets[segment] = sets[segment] | (node & MEMBERS(segment)) \
  }

inline forget_batches() {
  forgetful = forgetful | node;
  if
  :: for (batch : 0 .. BATCH_COUNT - 1) { holders[batch] = holders[batch] & ~node }
  :: choose_batch(); holders[batch] = holders[batch] & ~node
  fi;
#ifndef WITHOUT_LOSS_MARKS
  if
  :: MARK_SEGMENTS(marked)
  :: LOSS_COUNT <= 2  // The high-water mark does not cover what was lost.
  fi;
#endif
  check_invariants()
}

#if LOSS_COUNT > 0
active proctype faults() {
  byte restart_count;
end:
  do
  :: atomic {
      restart_count < MAX_RESTART_COUNT ->
      restart_count++;
      choose_node();
      sealed = sealed & ~node;
      MARK_SEGMENTS(restarted);
      if
      :: COUNT(forgetful | node) <= LOSS_COUNT -> forget_batches()
      :: skip
      fi;
      reset_temporaries()
    }
  od
}
#endif

#ifdef WITHOUT_SEALING_EVERY_SEGMENT
#define IS_OPEN(segment) (segment == segment_count - 1)
#else
#define IS_OPEN(segment) (segment < segment_count && (segment == 1 || !is_first_closed))
#endif
#define UNRESPONSIVE(segment) (MEMBERS(segment) & ~replied)
// Members that are unresponsive count as lost only if etcd has their loss mark.
#define PROVES_ABSENCE(segment) \
  (!IS_OPEN(segment) || \
   (is_idle && recorded_acknowledged_count == 0 && seen[0] == 0 && \
    COUNT(MEMBERS(segment) & replied) >= 3 && lost_count[segment] <= 2) || \
   unrestarted_count[segment] + MAX_UNSEALED_COUNT >= COUNT(MEMBERS(segment)) || \
   ((UNRESPONSIVE(segment) & ~marked[segment]) == 0 && \
    lost_count[segment] + COUNT(UNRESPONSIVE(segment)) <= 2))
#define OPEN_MEMBERS ((IS_OPEN(0) -> FIRST_MEMBERS : 0) | (IS_OPEN(1) -> SECOND_MEMBERS : 0))

inline seal_node() {
  sealed = sealed | node;
  replied = replied | node;
  for (batch : 0 .. BATCH_COUNT - 1) { seen[batch] = seen[batch] | (holders[batch] & node) }
  for (segment : 0 .. segment_count - 1) {
    if
    :: !(MEMBERS(segment) & node)
    :: marked[segment] & node -> lost_count[segment]++
#ifndef WITHOUT_START_COUNT_CHECK
    :: restarted[segment] & ~marked[segment] & node
#endif
    :: else -> unrestarted_count[segment]++
    fi
  }
}

// Copies one batch of the tail, from a node that still has it, until three nodes have had it.
inline copy_batch() {
  do
  :: COUNT(seen[copied_count]) >= 3 -> break
  :: else ->
    choose_node();
    // A node that is chosen again yields to the next one, so that this loop ends.
    do
    :: seen[copied_count] & node -> node = (node == 1 << (NODE_COUNT - 1) -> 1 : node << 1)
    :: else -> break
    od;
    sealed = sealed | node;
    seen[copied_count] = seen[copied_count] | node;
    holders[copied_count] = holders[copied_count] | node
  od
}

active [RECOVERER_COUNT] proctype recoverer() {
  byte replied, found_end, copied_count;
  byte seen[BATCH_COUNT], unrestarted_count[2], lost_count[2];

  is_fenced = true;
end_sealing:
  do
  :: atomic {
      choose_node();
      if
      :: OPEN_MEMBERS & ~replied & node -> seal_node()
      :: else
      fi;
      reset_temporaries()
    }
  :: atomic {
      PROVES_ABSENCE(0) && PROVES_ABSENCE(1) ->
      copied_count = recorded_acknowledged_count;
      found_end = copied_count;
      do
      :: found_end < BATCH_COUNT && seen[found_end] != 0 -> found_end++
      :: else -> break
      od;
      replied = 0;
      for (segment : 0 .. 1) { unrestarted_count[segment] = 0; lost_count[segment] = 0 }
      reset_temporaries();
      break
    }
  od;
#ifndef WITHOUT_TAIL_COPIES
end_copying:
  do
  :: atomic {
      copied_count < found_end &&
      (COUNT(seen[copied_count]) >= 3 || (seen[copied_count] & holders[copied_count])) ->
      copy_batch();
      seen[copied_count] = 0;
      copied_count++;
      reset_temporaries()
    }
  :: copied_count == found_end -> break
  od;
#endif
  atomic {
#ifdef WITHOUT_FINAL_END
    recorded_end = found_end;
#else
    recorded_end = (recorded_end == NO_END -> found_end : recorded_end);
#endif
    assert(served_end == NO_END || served_end == recorded_end);
    served_end = recorded_end;
    check_invariants()
  }
}
