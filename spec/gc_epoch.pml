// The epoch rule of garbage collection, for one object on one store node.
//
// A fold publishes a root to the object, which may be garbage already. A clone copies that root,
// and either root may be deleted. Two coordinators begin cycles or resume each other's. The node
// may restart, and a full device may cost it its saved put marks. Every message can be delayed
// without limit. Safety: while a root exists, the object is stored. durable_offsets.pml covers
// rollbacks.
//
// check: pass
// check: fail -DPUBLISH_WITHOUT_EPOCH
// check: fail -DREAD_SOURCE_BEFORE_EPOCH
// check: fail -DREQUEST_WITHOUT_EPOCH
// check: fail -DPUT_WITHOUT_MARK
// check: fail -DREPLY_BEFORE_SAVING_MARK
// check: fail -DSWEEP_AFTER_LOSING_MARKS
// check: fail -DEND_MARKER_ACROSS_RESTART
// check: fail -DRESUME_WITH_CURRENT_ROOTS
// check: fail -DSWEEP_WITHOUT_END_MARKER
// check: fail -DOLDER_CYCLE_SWEEPS
// check: fail -DDELETE_IN_TWO_STEPS
// A run that must fail, to show that a successor sweeps with the marks of an earlier process:
// check: fail -DASSERT_NEVER_RESUMED

#define CYCLE_COUNT 3

// etcd.
byte gc_epoch;
bool has_disk_root, has_clone_root;
bool has_saved_root;  // One of them existed when gc_epoch began.

// The store node's device.
bool is_stored = true;
byte node_epoch;
byte all_marked_epoch;  // In it and earlier ones, every object counts as marked.
bool has_put_mark_file = true;
bool has_saved_put_mark;
byte cycle_epoch;  // Of the subscription; zero for none.
bool has_saved_walk_mark, has_end_marker;
// Its memory.
bool is_marked_by_put, is_marked_by_walk;
bool is_put_pending;
bool knows_subscription_id[2];  // Of each coordinator's running task.
#ifdef ASSERT_NEVER_RESUMED
bool has_loaded_end_marker;
#endif

inline observe_epoch(observed) {
  if
  :: observed > node_epoch ->
     node_epoch = observed;
     has_put_mark_file = true;
     has_saved_put_mark = false;
     is_marked_by_put = false;
#ifndef OLDER_CYCLE_SWEEPS
     cycle_epoch = 0
#endif
  :: else
  fi
}

// A plain etcd read may be stale.
inline read_epoch(result) {
  if
  :: result = gc_epoch
  :: gc_epoch > 0 -> result = gc_epoch - 1
  fi
}

#ifdef PUBLISH_WITHOUT_EPOCH
#define may_publish(work_epoch) true
#else
#define may_publish(work_epoch) (work_epoch == gc_epoch)
#endif

// A fold that loses the race probes the object and puts it if it is absent, which is another put.
active proctype fold() {
  byte epoch;
  bool has_reply;
  do
  :: atomic { read_epoch(epoch) }
     atomic {
#ifndef REQUEST_WITHOUT_EPOCH
       observe_epoch(epoch);
#endif
#ifndef PUT_WITHOUT_MARK
       is_marked_by_put = true;
#endif
       is_stored = true;
       is_put_pending = true
     }
     atomic {
#ifndef REPLY_BEFORE_SAVING_MARK
       if
       :: has_saved_put_mark = is_marked_by_put && has_put_mark_file
       :: has_put_mark_file = false;  // The device is full.
          has_saved_put_mark = false
       fi;
#endif
       has_reply = is_put_pending;
       is_put_pending = false
     }
     atomic {
       if
       :: has_reply && may_publish(epoch) -> has_disk_root = true
       :: else
       fi;
       has_reply = false;
       epoch = 0  // Clearing dead variables merges states.
     }
  od
}

// A clone puts nothing: it relies on its source having been a root in its epoch.
active proctype clone() {
  byte epoch;
  bool has_source;
  do
#ifdef READ_SOURCE_BEFORE_EPOCH
  :: has_source = has_disk_root;
     atomic { read_epoch(epoch) }
#else
  :: atomic { read_epoch(epoch) }
     has_source = has_disk_root;
#endif
     atomic {
       if
       :: has_source && may_publish(epoch) -> has_clone_root = true
       :: else
       fi;
       epoch = 0;
       has_source = false
     }
  od
}

active proctype environment() {
  do
  :: has_disk_root = false
  :: has_clone_root = false
  :: atomic { observe_epoch(gc_epoch) }  // A request for another object.
  :: atomic {  // A restart.
#ifndef SWEEP_AFTER_LOSING_MARKS
       all_marked_epoch = (has_put_mark_file -> all_marked_epoch : gc_epoch);
#endif
#ifndef END_MARKER_ACROSS_RESTART
       knows_subscription_id[0] = false;
       knows_subscription_id[1] = false;
#endif
#ifdef ASSERT_NEVER_RESUMED
       has_loaded_end_marker = has_end_marker && cycle_epoch == CYCLE_COUNT;
#endif
       is_marked_by_put = has_saved_put_mark;
       is_marked_by_walk = has_saved_walk_mark;
       is_put_pending = false
     }
  :: assert(is_stored || !(has_disk_root || has_clone_root))
  od
}

#ifdef SWEEP_WITHOUT_END_MARKER
#define has_all_marks true
#else
#define has_all_marks has_end_marker
#endif
#define is_garbage(epoch) \
  (cycle_epoch == epoch && has_all_marks && !is_marked_by_walk && !is_marked_by_put && \
   node_epoch > all_marked_epoch)

active [2] proctype coordinator() {
  byte epoch;
  bool is_reachable, is_successor;
end:
  do
  :: atomic {
       if
       :: gc_epoch < CYCLE_COUNT -> gc_epoch++;
          has_saved_root = has_disk_root || has_clone_root
       :: gc_epoch > 0 ->
#ifdef RESUME_WITH_CURRENT_ROOTS
          has_saved_root = has_disk_root || has_clone_root;
#endif
#ifdef ASSERT_NEVER_RESUMED
          is_successor = true;
#endif
          skip
       fi;
       epoch = gc_epoch;
       is_reachable = has_saved_root
     }
     atomic {
       observe_epoch(epoch);
       if
       :: epoch == node_epoch && cycle_epoch != epoch ->
          cycle_epoch = epoch;
          is_marked_by_walk = false;
          has_saved_walk_mark = false;
          has_end_marker = false
       :: else
       fi;
       if
       :: cycle_epoch == epoch -> is_marked_by_walk = is_marked_by_walk || is_reachable;
          knows_subscription_id[_pid % 2] = true
       :: skip  // The marks are lost, and so the end marker is withheld.
       fi;
       is_reachable = false
     }
     atomic {
       if
       :: cycle_epoch == epoch && knows_subscription_id[_pid % 2] ->
          has_saved_walk_mark = is_marked_by_walk;
          has_end_marker = true;
          is_successor = false
       :: else
       fi;
       knows_subscription_id[_pid % 2] = false
     }
     if
#ifdef DELETE_IN_TWO_STEPS
     :: is_garbage(epoch) -> is_stored = false
#elif defined(ASSERT_NEVER_RESUMED)
     :: is_garbage(epoch) && is_successor && has_loaded_end_marker -> assert(false)
#else
     :: atomic { is_garbage(epoch) -> is_stored = false; epoch = 0 }
#endif
     :: epoch = 0
     fi
  od
}
