# Keyed checksums

Date: 2027-01-08. Commit: fc7bbef. Status: current.

**Problem.** A log frame was torn after its first sector, in a recycled file that held another disk's old payload at
the same offset. Both payloads were block 0 of an ext4 file system. Those start with 1,024 zeros and contain their own
CRC32C, so all of them have the same CRC32C. Recovery accepted the frame, and one disk read the other's block. A lost or
misdirected write under a payload that recovery fetches had the same effect.

**A wrong guess** had been that the frame's random salt and the checksum over its batches' checksums exclude stale data.
They exclude a stale header. A seed does not help either: CRC is linear, so two inputs of one length that collide do so
under every seed.

| function | ns per 4 KiB | ns per 64 bytes | judgement |
|---|---|---|---|
| CRC32C, ISA-L | 108 | 29 | Collides by construction. |
| XXH3 with a seed, Debian's library | 563 | 10 | No faster as packaged, and it claims no resistance to chosen input. |
| SipHash-1-3 | 966 | 36 | Sound, but slower. |
| **HighwayHash** | 576 | 36 | A keyed hash for hostile input, with SIMD chosen at run time. |
| GMAC, libipsec-mb | not measured | | x86 only, with a key schedule per key. |

One run each, on a loaded AMD EPYC.

**Where the key lives.** A keyed checksum over each frame, under the node's salt, would have needed no new batch format,
but recovery reads single payloads, not frames. So the writer computes the checksums, under a key per stream. Each batch
carries the key, which lets a node scan its files without etcd, and the stream's record has it for recoverers. The frame's
CRC32C stays, since its input is now unpredictable. The checksum stays 32 bits wide: a guest cannot test guesses, and gets
one attempt per torn write.

The version is chosen per batch, not per stream. After a rolling upgrade every stream is older than cluster version 2, and
would otherwise keep CRC32C until its node restarts.

Keys come from `Runtime::get_random`, which was a Mersenne Twister whose outputs also became visible ids. It is now the
keyed hash of a counter.

**Why the simulator missed it.** It tore writes, but its payloads never collided. Those of the log's tests now share their
first sector and their CRC32C, and a quarter of the power losses keep exactly one sector of a write.

## Rollbacks of a log node by under 2 s

These were examined for the same reason, and lose nothing within two lost nodes. Recovery takes the absence of a batch from
restarted members only when every member that is not lost has replied, so the third copy is always heard.
`SurvivesTwoRollbacksThatNoHighWaterMarkDetects` checks this. A third, unnoticed loss can shorten the log. It cannot be made
to wait instead, because that state equals a power loss of all nodes with two empty disks, which must recover.
