// The collection of one stripe by drop lists, under one epoch. Its group has the members OLD_GROUP
// and may change once, to NEW_GROUP. A writer deduplicates against the stripe. Collectors list it at
// any QUORUM synchronized members, so the others may be down. Any node can remove a list of victims.
// Nodes restart, which reloads the lists and can undo a drop. A restart can be a rollback, which
// loses the put's mark; the node is then not synchronized until it has compared the group. Nor
// is a new member. The others stay synchronized through the change (MemberState::has_all_marks).
// Invariant: no member that has confirmed a successful put drops its fragment afterwards.
// Left out: epochs, locators and survivors (stripe_collection.pml), the rollback of a mark whose
// offset is not recorded, which ends the put's session (durable_offsets.pml), and liveness.
//
// check: pass
// check: pass -DQUORUM=1
// check: pass -DCOLLECTOR_COUNT=2 -DMAX_RESTART_COUNT=1
// check: pass -DNEW_GROUP=14
// check: pass -DOLD_GROUP=3 -DNEW_GROUP=12 -DQUORUM=1
// check: fail -DOLD_GROUP=3 -DNEW_GROUP=12 -DQUORUM=1 -DWITHOUT_GROUP_CHECK
// check: fail -DWITHOUT_SECOND_PROBE
// check: fail -DWITHOUT_LOAD_AT_START
// check: fail -DWITHOUT_LOAD_BEFORE_LISTING
// check: fail -DWITHOUT_SYNCHRONIZED_CHECK
// check: fail -DWITHOUT_VICTIM_CHECK
#ifndef OLD_GROUP
#define OLD_GROUP 7
#endif
#ifndef NEW_GROUP
#define NEW_GROUP OLD_GROUP
#endif
#ifndef QUORUM
#define QUORUM 2
#endif
#ifndef COLLECTOR_COUNT
#define COLLECTOR_COUNT 1
#endif
#ifndef MAX_RESTART_COUNT
#define MAX_RESTART_COUNT 2
#endif

// Each set has one bit per node.
#define NODES (OLD_GROUP | NEW_GROUP)
#define count(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1))
#define select_node(set) \
  if :: (set) & 1 -> node = 1 :: (set) & 2 -> node = 2 :: (set) & 4 -> node = 4 \
     :: (set) & 8 -> node = 8 fi
#define get_members(is_new) (is_new -> NEW_GROUP : OLD_GROUP)

// In etcd. Each collector has one bit in the sets of lists.
byte victim_lists, verdicts, new_table_lists;
bool has_new_table;

byte stored = OLD_GROUP, synchronized = OLD_GROUP, marked, knows_new_table, restart_count;
// The nodes that have loaded any list, and those that have loaded each verdict.
byte retired, loaded_verdict[2];
// The members that have confirmed the put, and those that have dropped their fragment since.
byte confirmed, dropped_after_probe;
bool is_relied_on;

inline load_lists() {
  retired = (victim_lists | verdicts -> retired | node : retired & ~node);
  loaded_verdict[0] = (verdicts & 1 -> loaded_verdict[0] | node : loaded_verdict[0] & ~node);
  loaded_verdict[1] = (verdicts & 2 -> loaded_verdict[1] | node : loaded_verdict[1] & ~node)
}

inline learn_table(is_new) {
  knows_new_table = knows_new_table | (is_new -> node : 0)
}

// With one round of probes, a whole collection and the undoing of its drops can pass between two.
active proctype run_writer() {
  byte pending, node;
  bool is_new, is_last_round;
  atomic {
#ifdef WITHOUT_SECOND_PROBE
    is_last_round = true;
#endif
    if :: has_new_table -> is_new = true :: true fi;
    pending = get_members(is_new)
  }
end:
  do
  :: atomic {
       pending;
       select_node(pending);
       learn_table(is_new);
       if
       :: (stored & ~retired & node) && (is_new || !(knows_new_table & node)) ->
          marked = marked | node; pending = pending & ~node;
          confirmed = confirmed | (is_last_round -> node : 0);
          is_relied_on = is_last_round && !pending;
          assert(!is_relied_on || !dropped_after_probe);
          if :: !is_last_round && !pending -> is_last_round = true; pending = get_members(is_new) :: else fi
       :: else -> pending = 0; confirmed = 0
       fi;
       node = 0
     }
  od
}

active [COLLECTOR_COUNT] proctype run_collector() {
  byte list = 1 << (_pid - 1), responded, node;
  bool is_new;
  atomic {
    if :: has_new_table -> is_new = true; new_table_lists = new_table_lists | list :: true fi;
    victim_lists = victim_lists | list
  }
end_listing:
  do
  :: atomic {
       count(responded) < QUORUM;
       select_node(get_members(is_new) & ~responded);
       learn_table(is_new);
#ifndef WITHOUT_LOAD_BEFORE_LISTING
       load_lists();
#endif
       if
       :: (marked & node) || (!is_new && (knows_new_table & node)) -> node = 0; goto done
#ifdef WITHOUT_SYNCHRONIZED_CHECK
       :: else -> responded = responded | node
#else
       :: else -> responded = responded | (synchronized & node)
#endif
       fi;
       node = 0
     }
  :: atomic {
       count(responded) >= QUORUM;
#ifdef WITHOUT_VICTIM_CHECK
       verdicts = verdicts | list;
#else
       verdicts = verdicts | (victim_lists & list);
#endif
       break
     }
  od;
done:
  responded = 0
}

#ifdef WITHOUT_GROUP_CHECK
#define is_void(index) false
#else
#define is_void(index) ((knows_new_table & node) && !(new_table_lists & (1 << index)))
#endif

inline apply_verdict(index) {
  select_node(loaded_verdict[index] & stored);
  if
  :: is_void(index)
  :: else ->
     assert(!is_relied_on || !(confirmed & node));
     dropped_after_probe = dropped_after_probe | (confirmed & node);
     stored = stored & ~node; marked = marked & ~node
  fi;
  node = 0
}

// Once every member has loaded a verdict, or once it is void.
#define may_remove_verdict(index) \
  ((verdicts & (1 << index)) && \
   (has_new_table && !(new_table_lists & (1 << index)) || \
    !(get_members(has_new_table) & ~loaded_verdict[index])))

active proctype run_environment() {
  byte node;
end:
  do
  :: atomic { select_node(NODES); load_lists(); node = 0 }
  :: atomic { apply_verdict(0) }
  :: atomic { apply_verdict(1) }
  :: d_step { victim_lists & 1 -> victim_lists = victim_lists & ~1 }
  :: d_step { victim_lists & 2 -> victim_lists = victim_lists & ~2 }
  :: d_step { may_remove_verdict(0) -> verdicts = verdicts & ~1 }
  :: d_step { may_remove_verdict(1) -> verdicts = verdicts & ~2 }
  :: d_step { NEW_GROUP != OLD_GROUP && !has_new_table -> has_new_table = true }
  :: atomic { has_new_table; select_node(NODES); learn_table(true); node = 0 }
  // Repair restores a fragment with the marks of the others, or a restart undoes a drop.
  :: atomic {
       select_node((OLD_GROUP | get_members(has_new_table)) & ~stored);
       learn_table(!(OLD_GROUP & node));
       stored = stored | node; marked = marked | (marked -> node : 0); node = 0
     }
  // A comparison asks every node, which thereby learns the table.
  :: atomic {
       select_node(get_members(has_new_table) & stored & ~synchronized);
       synchronized = synchronized | node;
       knows_new_table = (has_new_table -> NODES : 0);
       marked = marked | (marked -> node : 0); node = 0
     }
  :: atomic {
       restart_count < MAX_RESTART_COUNT;
       restart_count++;
       select_node(NODES);
       learn_table(has_new_table);
#ifdef WITHOUT_LOAD_AT_START
       retired = retired & ~node;
#else
       load_lists();
#endif
       // Another node keeps the mark. The writer notices a restart during its put.
       if
       :: is_relied_on && (marked & ~node) ->
          marked = marked & ~node; synchronized = synchronized & ~node
       :: true
       fi;
       node = 0
     }
  od
}
