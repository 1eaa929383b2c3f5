// The put marks of one object on its three owners, through rollbacks during one cycle.
//
// The object is garbage when the cycle begins, so only the marks of a later put protect it. Any
// node may be rolled back to before that put, any number of times, but at most two are lost at
// once: a node is lost from its rollback until the end of its comparison. The model leaves out
// fallback nodes and the timestamps that select the recent puts. Safety: once the put has
// succeeded, no copy is swept.
//
// check: pass
// check: fail -DSWEEP_BEFORE_MERGING
// check: fail -DIGNORE_PUBLISHED_POSITION
// check: fail -DMERGE_WITHOUT_PUBLISHING
// check: fail -DPEER_PUBLISHES_LATER
// check: fail -DPROBE_ONLY_RESTARTED_NODE
// A run that must fail, to show that a restarted node does sweep:
// check: fail -DASSERT_NEVER_SWEPT

#define NODE_COUNT 3

// A rollback undoes these.
bool is_stored[NODE_COUNT] = true;
bool is_marked[NODE_COUNT];
bool is_in_journal[NODE_COUNT];  // The node lists the put when a peer restarts.
// etcd.
bool is_mark_published[NODE_COUNT];  // The node's position there covers its mark.
byte unmerged_peers[NODE_COUNT];     // One bit per peer.

bool has_put_succeeded;

#define lost_count ((unmerged_peers[0] != 0) + (unmerged_peers[1] != 0) + (unmerged_peers[2] != 0))

active proctype client() {
  byte index;
  for (index : 0 .. NODE_COUNT - 1) {
    atomic {
      is_stored[index] = true;
      is_marked[index] = true;
      is_in_journal[index] = true
    }
  }
  // A restart changes the partition table, after which a put starts over.
  has_put_succeeded = is_in_journal[0] && is_in_journal[1] && is_in_journal[2]
}

inline repeat_put(owner) {
#ifndef MERGE_WITHOUT_PUBLISHING
  is_mark_published[owner] = true;
#endif
  is_stored[owner] = true;
  is_marked[owner] = true
}

inline merge_marks(peer) {
  unmerged_peers[self] & (1 << (peer)) ->
  if
  :: is_in_journal[peer] ->
#ifndef PROBE_ONLY_RESTARTED_NODE
     repeat_put(NODE_COUNT - self - (peer));  // The third owner.
#endif
     repeat_put(self)
  :: else
  fi;
#ifndef PEER_PUBLISHES_LATER
  // The peer records the end of its comparison and its own position in one transaction.
  is_mark_published[peer] = is_marked[peer];
#endif
  unmerged_peers[self] = unmerged_peers[self] & ~(1 << (peer))
}

#ifdef SWEEP_BEFORE_MERGING
#define has_merged true
#else
#define has_merged (unmerged_peers[self] == 0)
#endif

active [NODE_COUNT] proctype node() {
  byte self = _pid % NODE_COUNT;
  bool has_restarted;
  do
  :: atomic {
       unmerged_peers[self] != 0 || lost_count < 2 ->
       is_stored[self] = true;
       is_in_journal[self] = false;
#ifdef IGNORE_PUBLISHED_POSITION
       is_marked[self] = false;
#else
       is_marked[self] = is_mark_published[self];  // Every object then counts as marked.
#endif
       unmerged_peers[self] = 7 & ~(1 << self);
       has_restarted = true
     }
  :: atomic { merge_marks((self + 1) % NODE_COUNT) }
  :: atomic { merge_marks((self + 2) % NODE_COUNT) }
  :: atomic { is_marked[self] -> is_mark_published[self] = true }
  :: atomic {  // The put is no longer recent for any peer.
       is_mark_published[0] && is_mark_published[1] && is_mark_published[2] ->
       is_in_journal[self] = false
     }
  :: atomic {
       has_merged && !is_marked[self] ->
#ifdef ASSERT_NEVER_SWEPT
       assert(!has_restarted);
#endif
       is_stored[self] = false
     }
  :: assert(is_stored[self] || !has_put_succeeded)
  od
}
