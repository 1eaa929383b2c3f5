# A migration while the source's gateway was down overwrote an acknowledged write

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found by** a model testing hypervisors.

**Symptom.** The destination repeated a completed write from a buffer that the guest had reused, and never completed an earlier read.

**Cause.** A queue continued at the used index plus the heads of the inflight region, which does not migrate. QEMU before 10.1 migrates without a back end, and requests complete out of order.

**Fix.** The unpublished slots of the used ring list the pending heads (`src/vhost/used_ring.cc`). A completion swaps its head into the first slot, and a tag keeps it findable meanwhile.
The last step was the hard one: a finished but unpublished slot looks like a stale one. The ring's flag marks it, and one 32-bit store clears that flag and raises the index. Disabling a queue now drains it too.

Rejected: completion in order, which holds reads behind a write that waits for space. The event index as the mark, since a driver without that feature may not have allocated it. The next slot as the mark, since it is in use in a full ring.

**Tests.** `MemoryAloneIdentifiesThePendingRequestsAfterAKillAtAnyStore` (40,000 kills), `MigratedGuestGetsOnlyItsPendingRequests`, `test_migration_without_the_sources_gateway_repeats_only_the_pending_request`, `test_disabled_queue_has_no_pending_request`. The finder's script with stock QEMU passes.

**Cost.** Three more stores per request, and six out of order; not measured. A write that was pending at such a migration can be in the log twice, with its own data. With event indexes, virtio wants the flag to stay zero, but also makes the driver ignore it. The source's gateway must have run this release.
