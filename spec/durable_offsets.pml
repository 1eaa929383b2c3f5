// The durable offsets that protect one object on its owners against rollbacks, during one cycle.
//
// A writer puts the object and then commits a root. With LARGE_WRITE, the log refers to the object
// before that, and another server may take the entry over. Stripe compaction is the same protocol:
// its commit drops the former copy. Each owner has the object as garbage at first, or lacks it, so
// only the put marks it. Owner 0 may restart at any step, also of its start, from any earlier state
// of its process. Owner 1 stands for the intact ones. The model leaves out fallback nodes, and the
// pack list, which reveals the state of an earlier process.
// Safety: while the health is ok, every owner has an object that the log or a root refers to.
//
// check: pass
// check: pass -DLARGE_WRITE
// check: fail -DCOMMIT_WITHOUT_RECORD
// check: fail -DRECORD_IGNORES_LAST_START
// check: fail -DREAD_BEFORE_FENCE
// check: fail -DRECORD_REPLACES_OFFSETS
// check: fail -DCOMPARE_WITH_NEW_PROCESS
// check: fail -DOFFSET_OMITS_MARKS
// check: fail -DCOMMIT_IGNORES_SESSION
// check: fail -DREPAIR_WITHOUT_PUBLISHING
// check: fail -DACCEPT_STALE_TABLE
// check: fail -DLARGE_WRITE -DFOLD_TRUSTS_REFERENCE
// check: fail -DLARGE_WRITE -DHEALTH_IGNORES_REFERENCE
// check: fail -DLARGE_WRITE -DTAKEOVER_KEEPS_SESSION
// A node in a restart loop ends no session unless it has lost something or is still starting:
// check: pass -DNO_ROLLBACK
// A run that must fail, to show that a root is committed after a rollback:
// check: fail -DASSERT_NEVER_COMMITTED

#define NODE_COUNT 2
#ifndef MAX_RESTART_COUNT
#define MAX_RESTART_COUNT 2
#endif
#define MAX_OFFSET 2

typedef Offset {
  byte process;  // Zero if there is no offset.
  byte records;  // The write mark.
  bool has_mark  // The position of the put marks.
};
typedef Disk {
  bool is_stored;
  bool is_marked;
  byte records
};
mtype = {serving, opened, fenced, checked};

Disk disk[NODE_COUNT];
Disk snapshot[NODE_COUNT];
mtype phase[NODE_COUNT] = serving;
Offset required[NODE_COUNT];  // What a starting node has read.
byte restart_count;

// etcd.
Offset published[NODE_COUNT];  // Of the last process that has completed its start.
Offset recovered[NODE_COUNT];  // What that process found of its predecessor.
bool is_superseded[NODE_COUNT];
Offset recorded[NODE_COUNT];   // By the writer's node.
byte last_start;
bool has_loss[NODE_COUNT];
byte table_version;
bool is_in_log;
bool is_in_root;

// The writer's store client. Booleans stand for the comparisons of session ids.
Offset pending[NODE_COUNT];
bool has_session_ended;  // Since the writer's last put or probe.
bool has_reference_session_ended;

inline set_offset(target, new_process, new_records, new_mark) {
  target.process = new_process;
  target.records = new_records;
#ifndef OFFSET_OMITS_MARKS
  target.has_mark = new_mark
#endif
}
inline copy_disk(target, source) {
  target.is_stored = source.is_stored;
  target.is_marked = source.is_marked;
  target.records = source.records
}
inline store_object(node) {
  disk[node].records = disk[node].records + !disk[node].is_stored;
  disk[node].is_stored = true;
  disk[node].is_marked = true
}
inline publish_offset(node) {
  set_offset(published[node], published[node].process, disk[node].records, disk[node].is_marked)
}

#define covers(a, b) (a.records >= b.records && a.has_mark >= b.has_mark)
#define is_current(n) (pending[n].process == published[n].process && !is_superseded[n])
#ifdef COMPARE_WITH_NEW_PROCESS
#define has_survived(n) covers(published[n], pending[n])
#else
#define has_survived(n) \
  (pending[n].process == recovered[n].process && covers(recovered[n], pending[n]) || \
   pending[n].process == published[n].process && covers(published[n], pending[n]))
#endif
#define is_confirmed(n) (pending[n].process == 0 || is_current(n) || has_survived(n))
#ifdef HEALTH_IGNORES_REFERENCE
#define is_log_healthy true
#else
#define is_log_healthy (!is_in_log || !has_reference_session_ended && is_confirmed(0))
#endif
#define is_node_healthy(n) (phase[n] == serving && !has_loss[n])
#define is_health_ok (is_node_healthy(0) && is_node_healthy(1) && is_log_healthy)

// Drops the offsets of ended processes, and ends the session if one of them is not known to be safe.
inline check_offset(node) {
  if
  :: pending[node].process != 0 && !is_current(node) ->
#ifdef NO_ROLLBACK
     // The model remembers one former process, and the code eight.
     assert(has_survived(node) || is_superseded[node] ||
            pending[node].process < recovered[node].process);
#endif
     has_session_ended = has_session_ended || !has_survived(node);
     has_reference_session_ended = has_reference_session_ended || has_session_ended;
     set_offset(pending[node], 0, 0, false)
  :: else
  fi
}

inline record_offset(node) {
  if
  :: pending[node].process != 0 ->
     set_offset(recorded[node], pending[node].process, pending[node].records,
                pending[node].has_mark);
     set_offset(pending[node], 0, 0, false)
  :: else
  fi
}

// A put that loses a race with a reported loss starts over.
inline put_object() {
  do
  :: atomic { version = table_version; index = 0 }
     do
     :: atomic {
          index < NODE_COUNT && phase[index] == serving ->
#ifndef ACCEPT_STALE_TABLE
          if
          :: version != table_version -> break
          :: else
          fi;
#endif
          store_object(index);
          set_offset(pending[index], published[index].process, disk[index].records, true);
          index++
        }
     :: index == NODE_COUNT -> break
     od;
     if
     :: index == NODE_COUNT -> break
     :: else
     fi
  od
}

// Any fold of the node calls this, so it also runs during the put.
bool is_record_requested;
active proctype recorder() {
  byte known_start;
end:
  do
  :: atomic { known_start = last_start; check_offset(0); check_offset(1) }
     atomic {
       if
#ifndef RECORD_IGNORES_LAST_START
       :: known_start != last_start
#endif
       :: else ->
          record_offset(0);
          record_offset(1);
          is_record_requested = false
       fi;
       known_start = 0
     }
#ifdef RECORD_REPLACES_OFFSETS
  :: pending[0].process == 0 -> recorded[0].process = 0  // A later fold uses other nodes.
#endif
  od
}

active proctype writer() {
  byte index;
  byte version;
  atomic {
    if
    :: disk[0].is_stored = true; snapshot[0].is_stored = true
    :: skip
    fi;
    published[0].process = 1;
    published[1].process = 1
  }
  put_object();
#ifdef LARGE_WRITE
  is_in_log = true;
  if
  :: atomic {  // A takeover. The new owner has neither the offsets nor the session.
       set_offset(pending[0], 0, 0, false);
       set_offset(pending[1], 0, 0, false);
#ifndef TAKEOVER_KEEPS_SESSION
       has_session_ended = true;
       has_reference_session_ended = true
#endif
     }
  :: skip
  fi;
#ifdef FOLD_TRUSTS_REFERENCE
  has_session_ended = false;
#endif
#endif
  do
  ::
#ifndef COMMIT_WITHOUT_RECORD
     is_record_requested = true;
end: !is_record_requested;
#endif
     if
#ifndef COMMIT_IGNORES_SESSION
     :: has_session_ended ->
        has_session_ended = false;
        put_object()
#endif
     :: else -> break
     fi
  od;
#ifdef ASSERT_NEVER_COMMITTED
  assert(!has_loss[0]);
#endif
  atomic { is_in_root = true; is_in_log = false }
}

#define self 0

inline read_required_offset() {
  set_offset(required[self], 0, published[self].records, published[self].has_mark);
  if
  :: recorded[self].process == published[self].process ->
     if
     :: recorded[self].records > required[self].records ->
        required[self].records = recorded[self].records
     :: else
     fi;
     required[self].has_mark = required[self].has_mark || recorded[self].has_mark
  :: else
  fi
}

active proctype node() {
  published[self].process != 0;
end:
  do
  :: atomic { phase[self] == serving -> copy_disk(snapshot[self], disk[self]) }
  :: atomic { phase[self] == serving -> publish_offset(self) }
  // Another object.
  :: atomic { phase[self] == serving && disk[self].records < MAX_OFFSET -> disk[self].records++ }
  // The sweep.
  :: atomic { phase[self] == serving && !disk[self].is_marked -> disk[self].is_stored = false }
  :: atomic {
       restart_count < MAX_RESTART_COUNT ->
       restart_count++;
       phase[self] = opened;
#ifndef NO_ROLLBACK
       if
       :: copy_disk(disk[self], snapshot[self])
       :: skip
       fi
#endif
     }
#ifdef READ_BEFORE_FENCE
  :: atomic { phase[self] == opened -> read_required_offset(); phase[self] = fenced }
  :: atomic { phase[self] == fenced -> is_superseded[self] = true; last_start++; phase[self] = checked }
#else
  :: atomic { phase[self] == opened -> is_superseded[self] = true; last_start++; phase[self] = fenced }
  :: atomic { phase[self] == fenced -> read_required_offset(); phase[self] = checked }
#endif
  :: atomic {  // The first publication of the process.
       phase[self] == checked ->
       set_offset(recovered[self], published[self].process, disk[self].records, disk[self].is_marked);
       // Every object then counts as marked.
       disk[self].is_marked = disk[self].is_marked || required[self].has_mark;
       if
       :: disk[self].records < required[self].records ->
          has_loss[self] = true;
          table_version++;
          set_offset(recovered[self], 0, 0, false)
       :: else
       fi;
       set_offset(required[self], 0, 0, false);
       published[self].process++;
       publish_offset(self);
       copy_disk(snapshot[self], disk[self]);
       is_superseded[self] = false;
       phase[self] = serving
     }
  :: atomic {  // Repair, which passes on the mark.
       has_loss[self] && phase[0] == serving && phase[1] == serving ->
       if
       :: disk[1 - self].is_stored -> store_object(self)
       :: else
       fi;
#ifndef REPAIR_WITHOUT_PUBLISHING
       publish_offset(self);
#endif
       has_loss[self] = false
     }
  :: assert(!(is_in_log || is_in_root) || !is_health_ok || disk[self].is_stored)
  od
}
