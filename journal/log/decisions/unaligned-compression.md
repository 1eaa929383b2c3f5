# Compressing unaligned writes in the log

Date: 2027-01-10. Commit: ddbd3041. Status: current.

**Problem.** The log compressed only aligned writes, so a guest with a shifted partition sent and stored about twice the bytes there. [An earlier plan](direct-appends.md#not-built) compressed the write's own 4 KiB pieces, which the fold would have had to decompress.

**Decision.** The whole blocks *of the disk* are compressed, so the fold reuses their encodings and hashes as for an aligned write. The partial blocks at both ends precede them unchanged.
A first size of zero marks that, so no record, request or caller changes. Earlier releases would reject it, so it is written from cluster version 4 on.

**Measurement.** `mixed` at 10,000 requests/s, switched every second in one run, with 122,000 requests each: 1.21 bytes in the log per written byte instead of 1.25, and 235 µs per request on the server threads in both.
I had expected 0.1 bytes for a tenth of the disks. Probably none of that run's ten hot disks was unaligned.

## The budget's window

Compression takes at most a fifth of a server thread, and the rest is logged uncompressed. That share was averaged over 5 ms, so it was used up by one write of 512 KiB.
On 13 busy machines the log took 1.33 bytes per written byte, and the fold's workers did an eighth of the compression, although it took under 5% of a core. The window is now 25 ms. The effect on those machines was not measured.
