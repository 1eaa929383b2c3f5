# Block status was unaligned, and slow for one extent

Date: 2027-01-10. Commit: a8224c3. Status: fixed.

**Found by** a model that tested against the NBD specification and `qemu-img convert`.

**How it showed.** After a write of 100 bytes, block status returned extents that were no multiples of the advertised 512 bytes, which the specification forbids.
Converting a disk with 20,000 separate blocks took 12 to 24 times as long as from qemu-nbd.

**Cause.** An unfolded write keeps its byte range, which became an extent. QEMU asks for one extent per request (`REQ_ONE`), but the session applied that flag only to the result:
the owner scanned up to 16,384 extents and 4,096 unfolded writes, and a gateway did not forward the flag.

**Fix.** `align_extents` rounds data outward and holes inward, from the start of the request. `get_allocation` takes the number of extents, and a gateway forwards `REQ_ONE`.
The scan of the map begins with one group of 16 extents per layer, doubles its batches, and ends once it has passed the requested runs, so a long extent still takes one request.

**Rejected.** A prototype asked for 1 MiB, and for 16 times as much while one extent covered the range. It changed only the session, but a large hole then takes four round trips and read confirmations through a gateway.

**Measured,** once, on four cores of a busy machine: 29.3 s against 7.4 s from qemu-nbd, or 4 times. Each request still waits for the confirmation of a read; the rest was not profiled.

**Short holes.** A request took 0.13 ms through a gateway and 0.03 ms from qemu-nbd, and `qemu-img convert` sends five per hole, so only fewer requests could reach twice its time. After 1,024 holes under 64 KiB, a connection's
requests for one extent therefore report such holes as data, which the specification allows. The disk with 20,000 blocks then took 11.3 s against 5.6 s, once. With 10,000 blocks most holes are longer, and it still took 4 times as long (9.1 s against 2.3).
A limit of 256 KiB would cover that disk too, but a mirror without `detect-zeroes` would allocate up to 64 times the data; 64 KiB is what a qcow2 target allocates anyway.

**Tests.** `LongWalkByOneExtentGetsShortHolesAsDataAndOtherRequestsStayExact`, `CountsAPartlyZeroUnitAsData`, `EverySequenceIsExactAcrossFoldsTakeoversAndRestores`, `ScanOfAFragmentedMapEndsSoonAfterTheRequestedRuns` and `ReportsAllocation`.
