# Open problems

Unfinished work, and failures without a test. Delete a line when it is fixed. Bugs with a test are [known issues](../../README.md#known-issues).

## Scheduling and admission

- The window of background reads [raised the p99 of unaligned writes](decisions/work-conserving-device.md#failures) from 8 to about 20 ms.
- A quiet disk's p99 is [2.2 times](../disk/decisions/moving-the-dominant-disk.md) its p99 alone beside 8 MiB writes, and beside a saturating tenant that cannot move.
  Receiving a tenant's payloads is not scheduled. Without a quieter destination for the tenant, the balancer still moves its neighbours, which stalls each for about 50 ms.
- The neighbours of a hot disk that uses no gateway have a p99 of 9 to 23 ms, not 5.
- A large write that is not aligned to 4 KiB is one log entry, which delays its whole stream.
- Reads have no fair queue among disks. A store has one device scheduler for all its directories, and index I/O bypasses it.
