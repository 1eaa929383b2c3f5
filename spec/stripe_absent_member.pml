// The collection of one stripe while one of its NODE_COUNT members is unreachable for the
// collector. That member still serves the writer and the repair of the others. Nodes restart, which
// ends retirements and can undo a drop. A restart can be an undetected rollback, which loses the
// mark, and at most MAX_LOSS_COUNT members at a time await the comparison that restores it.
// With STALE_PUT, a put under an older table has preceded the listing, and its marks have reached
// all members but one. The other has an unmarked fragment from an earlier membership.
// Invariant: no fragment is dropped after its last response to a put that succeeds.
// Left out: epochs, locators, survivors and concurrent collectors (stripe_collection.pml), changes
// of the group after the cycle's start, which rule out such a collection, and liveness.
//
// check: pass
// check: pass -DNODE_COUNT=4 -DMAX_LOSS_COUNT=2 -DMAX_RESTART_COUNT=3
// check: pass -DNODE_COUNT=5 -DMAX_LOSS_COUNT=2 -DMAX_RESTART_COUNT=4 -DSTALE_PUT
// check: pass -DNODE_COUNT=5 -DMAX_LOSS_COUNT=3 -DMAX_RESTART_COUNT=4 -DCOMPLETED_PUT
// check: fail -DNODE_COUNT=4 -DMAX_LOSS_COUNT=2 -DMAX_RESTART_COUNT=2 -DSTALE_PUT
// check: fail -DNODE_COUNT=4 -DMAX_LOSS_COUNT=2 -DMAX_RESTART_COUNT=2 -DABSENT_COUNT=2
// check: fail -DRETIREMENT_SPANS_RESTARTS
// check: fail -DWITHOUT_RETIREMENT_CHECK
#ifndef NODE_COUNT
#define NODE_COUNT 3
#endif
#ifndef MAX_LOSS_COUNT
#define MAX_LOSS_COUNT 1
#endif
#ifndef MAX_RESTART_COUNT
#define MAX_RESTART_COUNT 6
#endif
#ifndef ABSENT_COUNT
#define ABSENT_COUNT 1
#endif

// Each set has one bit per member.
#define ALL ((1 << NODE_COUNT) - 1)
#define REACHABLE (ALL >> ABSENT_COUNT)
#define count(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1) + ((set) >> 4 & 1))
#define select_member(set) \
  if :: (set) & 1 -> member = 1 :: (set) & 2 -> member = 2 :: (set) & 4 -> member = 4 \
     :: (set) & 8 -> member = 8 :: (set) & 16 -> member = 16 fi

byte stored = ALL, marked, retired, droppable, rolled_back, restart_count;
// The members whose restart would fail the put or the retirement, which is between their responses.
byte watched_by_writer, watched_by_collector;
// The members that have responded to the put's second round, and those that dropped afterwards.
byte confirmed, dropped_after_probe;
bool has_put_failed, has_retirement_failed, is_relied_on;

// The requests of a round arrive in any order.
proctype run_writer() {
  byte pending = ALL, member;
  bool is_second_round;
end:
  do
  :: atomic {
       !has_put_failed && pending;
       select_member(pending);
       if
       :: stored & ~retired & member -> marked = marked | member
       :: else -> has_put_failed = true
       fi;
       watched_by_writer = (has_put_failed -> 0 : watched_by_writer ^ member);
       confirmed = (has_put_failed || !is_second_round -> 0 : confirmed | member);
       pending = (has_put_failed -> 0 : pending & ~member); member = 0;
       if
       :: !pending && !is_second_round && !has_put_failed -> pending = ALL; is_second_round = true
       :: !pending && is_second_round && !has_put_failed ->
          is_relied_on = true; assert(!dropped_after_probe)
       :: else
       fi
     }
  od
}

proctype run_collector() {
  byte pending = REACHABLE, member, round;
end:
  do
  :: atomic {
       !has_retirement_failed && round < 2;
       select_member(pending);
       retired = retired | member;
       if
       :: marked & member -> has_retirement_failed = true; droppable = droppable & ~member
       :: else -> droppable = droppable | member
       fi;
       watched_by_collector = watched_by_collector ^ member;
       pending = pending & ~member; member = 0;
       if :: !pending -> pending = REACHABLE; round++ :: else fi
     }
  :: atomic {
       !has_retirement_failed && round == 2 && pending;
       select_member(pending);
       pending = pending & ~member;
#ifndef WITHOUT_RETIREMENT_CHECK
       member = member & droppable;
#endif
       assert(!member || !is_relied_on);
       dropped_after_probe = dropped_after_probe | (member & confirmed);
       stored = stored & ~member; marked = marked & ~member;
       retired = retired & ~member; droppable = droppable & ~member; member = 0
     }
  od
}

proctype run_environment() {
  byte member;
end:
  do
  :: atomic {
       restart_count < MAX_RESTART_COUNT;
       restart_count++;
       select_member(ALL);
       retired = retired & ~member; droppable = droppable & ~member;
       has_put_failed = has_put_failed || (watched_by_writer & member);
#ifndef RETIREMENT_SPANS_RESTARTS
       has_retirement_failed = has_retirement_failed || (watched_by_collector & member);
#endif
       if
       :: count(rolled_back | member) <= MAX_LOSS_COUNT ->
          rolled_back = rolled_back | member; marked = marked & ~member
       :: true
       fi;
       member = 0
     }
  :: atomic {
       rolled_back;
       select_member(rolled_back);
       rolled_back = rolled_back & ~member;
       marked = marked | (marked -> stored & member : 0); member = 0
     }
  // Repair restores a dropped fragment, or a restart undoes its drop.
  :: atomic { stored != ALL; select_member(ALL & ~stored); stored = stored | member; member = 0 }
  od
}

init {
  byte member;
  atomic {
#if defined(STALE_PUT) || defined(COMPLETED_PUT)
#ifdef STALE_PUT
    select_member(ALL);
#endif
    marked = ALL & ~member; is_relied_on = true; member = 0;
#else
    run run_writer();
#endif
    run run_collector(); run run_environment()
  }
}
