// Floors and cuts (docs/groups.md): a cut of two disks has every write that the guest saw
// acknowledged before it submitted one of the cut's writes.
//
// Each timestamp uses an arbitrary clock reading. Two writes can be in flight. The guest can migrate
// once, its gateway can restart once, and owners can fail at any time, which makes them forget the
// floors that they were sent and the first pass of the cut. A first write reads only the other disk,
// and only if that has had no reply through this gateway process.
// Left out: the checksum, the quorum that confirms an owner's answers (each reading is current), and
// the hold of writes, which only helps the second pass to agree with the first.
//
// check: pass
// check: pass -DCURRENT_STATE -DWITHOUT_FLOOR
// check: fail -DWITHOUT_FLOOR
// check: fail -DWITHOUT_REFRESH_AFTER_MIGRATION
// check: fail -DWITHOUT_REFRESH_AFTER_RESTART
// check: fail -DWITHOUT_FLOOR_FOR_NEXT_OWNER
// check: fail -DWITHOUT_SECOND_PASS
// check: fail -DCURRENT_STATE -DWITHOUT_SECOND_PASS

#define WRITE_COUNT 3
#define MAX(a, b) ((a) > (b) -> (a) : (b))

// Timestamps are only compared and maximized, so 0 represents all up to the cut's time, and 1 all
// later ones.
bit last_timestamp[2];  // In the log.
bit min_timestamp[2];   // In the owner's memory.

// The gateway process. owner_floor is what it has sent to, or heard from, a disk's current owner.
bit floor, owner_floor[2];
bool is_refreshed[2], has_reply[2];
bool has_destination, has_migrated, has_restarted;
bit destination_floor;

byte submitted_count, pending_count, acknowledged_set, applied_set;
byte predecessors[WRITE_COUNT];
bit disk_of[WRITE_COUNT], timestamp_of[WRITE_COUNT];

#define resend_after_restart if :: began_after_restart != has_restarted -> goto resend :: else fi

active [2] proctype writer() {
  byte id;
  bit disk, clock;
  bool began_after_restart;
end:
  do
  :: atomic {
       submitted_count < WRITE_COUNT ->
       id = submitted_count; submitted_count++; pending_count++;
       if :: disk = 0 :: disk = 1 fi;
       disk_of[id] = disk; predecessors[id] = acknowledged_set
     }
resend:
     atomic {
       began_after_restart = has_restarted;
       if
       :: !is_refreshed[disk] && !has_reply[1 - disk] -> floor = MAX(floor, last_timestamp[1 - disk])
       :: else
       fi;
       is_refreshed[disk] = true
     }
     // A connection delivers the floor before the write, or else neither.
     atomic {
       resend_after_restart;
#ifndef WITHOUT_FLOOR
       if
       :: floor > owner_floor[disk] -> owner_floor[disk] = floor; min_timestamp[disk] = floor
       :: else
       fi;
#endif
       if
       :: !(applied_set & (1 << id)) ->
          if :: clock = 0 :: clock = 1 fi;
          last_timestamp[disk] = MAX(clock, MAX(last_timestamp[disk], min_timestamp[disk]));
          timestamp_of[id] = last_timestamp[disk]; applied_set = applied_set | (1 << id); clock = 0
       :: else
       fi
     }
     atomic {
       resend_after_restart;
       floor = MAX(floor, last_timestamp[disk]);
       owner_floor[disk] = MAX(owner_floor[disk], last_timestamp[disk]);
       has_reply[disk] = true;
       acknowledged_set = acknowledged_set | (1 << id); pending_count--; id = 0; disk = 0
     }
  od
}

inline replace_gateway(initial_floor, skips_refresh) {
  floor = initial_floor;
  owner_floor[0] = 0; owner_floor[1] = 0;
  has_reply[0] = false; has_reply[1] = false;
  is_refreshed[0] = skips_refresh; is_refreshed[1] = skips_refresh
}

inline replace_owner(disk) {
  min_timestamp[disk] = 0;
#ifndef WITHOUT_FLOOR_FOR_NEXT_OWNER
  owner_floor[disk] = 0
#endif
}

active proctype faults() {
end:
  do
#ifdef WITHOUT_REFRESH_AFTER_MIGRATION
  // The destination learns the last timestamps in its handshakes instead.
  :: atomic {
       !has_destination -> has_destination = true;
       destination_floor = MAX(last_timestamp[0], last_timestamp[1])
     }
#else
#define has_destination true
#endif
  :: atomic {
       has_destination && !has_migrated && pending_count == 0 -> has_migrated = true;
#ifdef WITHOUT_REFRESH_AFTER_MIGRATION
       replace_gateway(destination_floor, true);
#else
       replace_gateway(0, false);
#endif
       destination_floor = 0
     }
  :: atomic {
       !has_restarted -> has_restarted = true;
#ifdef WITHOUT_REFRESH_AFTER_RESTART
       replace_gateway(0, true)
#else
       replace_gateway(0, false)
#endif
     }
  :: atomic { replace_owner(0) }
  :: atomic { replace_owner(1) }
  od
}

#ifdef CURRENT_STATE
#define CUT_TIME 1
#else
#define CUT_TIME 0
#endif

inline read_disk(disk, result) {
  result = 0;
  for (index : 0 .. WRITE_COUNT - 1) {
    if
    :: (applied_set & (1 << index)) && disk_of[index] == disk && timestamp_of[index] <= CUT_TIME ->
       result = result | (1 << index)
    :: else
    fi
  }
  index = 0;
#ifndef CURRENT_STATE
  min_timestamp[disk] = 1
#endif
}

active proctype cut() {
  byte index, first[2], second;
  atomic { read_disk(0, first[0]) }
  atomic { read_disk(1, first[1]) }
#ifndef WITHOUT_SECOND_PASS
  atomic { read_disk(0, second); if :: second != first[0] -> goto start_over :: else fi }
  atomic { read_disk(1, second); if :: second != first[1] -> goto start_over :: else fi }
#endif
  atomic {
    second = first[0] | first[1];
    for (index : 0 .. WRITE_COUNT - 1) {
      assert(!(second & (1 << index)) || (predecessors[index] & ~second) == 0)
    }
  }
start_over:  // The next attempt is the same as one that begins later.
  skip
}
