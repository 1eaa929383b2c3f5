# The first runs of the read scenarios

Date: 2027-01-10. Commit: 403db48. Status: recorded.

`cold-metadata`, `cold-metadata-32`, `mixed-aged` and the sequential scenarios had never run, and `aged-scan` is new. All processes shared four cores of a 32-core VM whose load average was 100 to 230, and whose device others used too.
Runs lasted 8 s after a warm-up. **These figures show direction only.**

## Repairs

| scenario | fault | repair |
|---|---|---|
| those that only read | The prefill started collection cycles that outlasted it. `cold-metadata` on de1f7e8 then reported 6,619 µs per read, and 452 device bytes per byte. | They run with `gc_interval = "0s"`. |
| all | The device's counters include other programs, and the count of wake-ups fell when a thread ended. | `node_device_read_bytes` is that of the nodes' processes. Ended threads keep their counts. |
| `mixed-aged` | With as much filled data as it writes in a run, the stored bytes still grew at three quarters of their first rate, so the run failed. | It fills 4 MiB per disk instead of 8. |

## Figures

The two `cold-metadata` scenarios filled 320 MiB per disk instead of 1 GiB, because the full size took 32 GB of a shared device; they have not run at full size since the repair. At 320 MiB a node's locators and index are over ten times their caches,
but its maps only two to three times. `mixed-aged` ran on tmpfs with two fifths of its disks and rate. "Now" includes the other work of this date up to about this commit, such as TLS records and cheaper confirmations.

| µs per request, nodes and etcd + gateways | de1f7e8 | now | device bytes read per byte: de1f7e8; now |
|---|---|---|---|
| `cold-metadata` | 471 + 110, 675 + 133 | 458 + 86, beside the second | 3.7, 4.0; 3.8 |
| `cold-metadata-32` | 89 + 19, 93 + 20 | 76 + 11, beside the second | 3.2, 3.2; 3.0 |
| `sequential-reads`, per MiB | 2,865 + 769 | 2,583 + 682 | 0.61; 0.57, which is the compressed size |
| `aged-scan`, per MiB, without the gateway | 9,473, 10,674 | 5,889, beside the second | 2.0, 2.2; 1.6 |
| `sequential-writes`, per MiB | 8,308 + 1,232 | not run | |
| `mixed-aged`; its nodes per write, young and aged | 1,306 + 219; 1,246 and 1,753 | not run | |

The run of `cold-metadata` preceded [a fix of lost hints](../../store/decisions/location-hints.md#options-for-removing-look-ups). Before that fix, `cold-metadata-32` took 131 + 15 µs, with the sends of de1f7e8.

## A quiet reader beside a busy one

`bench/isolation` gave a quiet disk a p50 of 0.8 ms alone, 5.1 ms beside 128 small reads, 2.1 to 6.1 ms beside sixteen reads of 1 MiB, and 1.6 to 5.3 ms beside a scan. Before the work on reads it had 1.2, 5.5 and 1.1 ms for the first three, in one run each.
So a neighbour of a large reader may have become slower, while that reader got 1.1 to 2.3 times its earlier rate. The p99 was 18 ms even alone, so a fair queue could not have been judged here, and none was built.
