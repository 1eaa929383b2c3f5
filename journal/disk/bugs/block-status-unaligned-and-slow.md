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

**Mirror and backup jobs** were measured later, and had gained little. They ask at multiples of their cluster size, which mostly lie within a hole, and a hole at the start of a request was never merged.
It now is, and the limit is 256 KiB. The factor of 64 above was wrong: a mirror allocates 64 KiB per block anyway, so the larger limit costs at most five times that. The backup allocated its whole target in every run.

| blocks of 4 KiB in 1 GiB | job | seconds before: qemu-nbd; Varve | after: qemu-nbd; Varve | MiB of the mirror's target: before; after |
|---|---|---|---|---|
| 20,000 | `qemu-img convert` | 9.1; 8.0 | 18.1; 3.1 | |
| | mirror | 9.1; 18.8 | 5.9; 6.2 | 736; 1,004 |
| | backup | 3.5; 20.0 | 7.2; 4.4 | |
| 10,000 | `qemu-img convert` | 7.6; 10.7 | 5.9; 2.9 | |
| | mirror | 4.9; 14.8 | 7.1; 7.0 | 472; 820 |
| | backup | 1.2; 5.8 | 4.8; 3.2 | |
| 2,500 | `qemu-img convert` | 2.1; 8.4 | 6.2; 8.4 | |
| | mirror | 1.0; 3.4 | 1.1; 3.2 | 144; 233 |
| | backup | 0.8; 3.8 | 2.6; 9.5 | |

Each figure is from one run through a gateway, on eight cores of a VM whose host was overloaded, so that qemu-nbd's own times vary by four times. Every copy was compared with its source.
**With 2,500 blocks, twice qemu-nbd's time is missed.** Most of those holes are longer than the limit, and each costs round trips through the gateway and a confirmation. Above about 512 KiB, copying a hole would take longer than asking for it.

**Tests.** `LongWalkByOneExtentGetsShortHolesAsDataAndOtherRequestsStayExact`, `CountsAPartlyZeroUnitAsData`, `EverySequenceIsExactAcrossFoldsTakeoversAndRestores`, `ScanOfAFragmentedMapEndsSoonAfterTheRequestedRuns` and `ReportsAllocation`.
