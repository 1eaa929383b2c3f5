# Vitastor and failover, on earlier builds

Date: 2027-01-10. Commit: 1657547. Status: recorded.

These tables were on the performance page until it kept only the current code's figures. "The VM" has 32 AMD EPYC cores and ext4 on one virtual disk. A cell is the median (range) of three runs.

## Against Vitastor

Vitastor 3.2.3 with three replicas neither deduplicates nor keeps history. fio sends requests directly to 16 disks on the VM, for only 1 to 4 s per job.

**With stripes,** only [reads](../../store/decisions/reading-stripes.md#against-vitastor-323) were compared, on an earlier build and a busy VM. Every target is **missed**.

```sh
bench/compare_peers DIRECTORY --no-ceph --erasure-coding --peer vitastor ADAPTER --disk-size-mib 96 --seconds 2 \
  --jobs randread-4k-16x{1,32} read-1m-16x4
```

| | Varve | Vitastor | ratio | target |
|---|---|---|---|---|
| cold 4 KiB reads at queue depth 1: p50, ms | 0.60 (0.57–0.63) | 0.42 (0.37–0.43) | 1.45 | 1 |
| ... CPU µs per read | 221 (206–242) | 92 (76–92) | 2.4 | 1 |
| cold 4 KiB reads per CPU second at queue depth 32 | 14,001 (13,806–14,676) | 16,284 (14,838–17,176) | 0.86 | 1.5 |
| 1 MiB reads: MB/s | 1,834 (1,774–1,884) | 1,323 (1,045–1,401) | 1.39 | 1.5 |
| ... MiB per CPU second | 325 (310–359) | 541 (530–549) | 0.60 | 0.75 |

**With three copies,** on a still earlier build, the two latency targets were met and all others **missed**. Requests have 4 KiB unless a row says otherwise.

```sh
bench/compare_peers DIRECTORY --no-ceph --no-erasure-coding --peer vitastor ADAPTER --tls --disk-size-mib 32 --jobs randwrite-4k-16x32@4000:4
bench/compare_peers DIRECTORY --no-ceph --no-erasure-coding --peer vitastor ADAPTER --seconds 2 \
  --jobs randread-4k-16x{1:3,32} read-1m-16x4 randwrite-4k-{1x1:1,16x32} write-1m-16x4
```

| | Varve | Vitastor | ratio | target |
|---|---|---|---|---|
| encrypted, 4,000 writes/s: CPU µs per write | 266 (246–271) | 345 (326–351) | 0.77 | 0.5 |
| ... p50, ms | 2.5 (2.4–2.5) | 1.0 (1.0–1.0) | 2.4 |  |
| ... p99, ms | 4.3 (4.2–5.5) | 18 (16–29) | 0.24 |  |
| encrypted, 20,000 writes/s on tmpfs: CPU µs per write | 121 (121–124) | 265 (255–274) | 0.46 | 0.33 |
| writes per CPU second at queue depth 32 | 13,031 (11,268–21,685) | 2,978 (2,463–3,058) | 4.4 | 6.2 |
| ... on tmpfs | 12,667 (11,598–15,285) | 9,797 (7,142–12,021) | 1.3 | 4 |
| one writer at queue depth 1: p50, ms | 0.38 (0.28–0.45) | 0.89 (0.82–0.9) | 0.43 | 0.5 |
| cold reads at queue depth 1: p50, ms | 0.31 (0.28–0.95) | 0.42 (0.4–0.54) | 0.74 | 1 |
| ... CPU µs per read | 118 (107–341) | 88 (87–110) | 1.3 | 1 |
| cold reads per CPU second at queue depth 32 | 13,387 (13,204–23,347) | 9,438 (9,353–9,902) | 1.4 | 1.5 |
| 1 MiB reads: MB/s | 1,466 (917–2,236) | 1,376 (1,250–1,409) | 1.1 | 1.5 |
| ... per CPU second | 248 (171–430) | 766 (697–780) | 0.32 | 0.75 |
| 1 MiB writes on tmpfs: MB/s | 1,495 (1,423–1,644) | 1,492 (1,209–1,517) | 1.0 | 1.5 |
| ... per CPU second | 129 (128–132) | 220 (182–234) | 0.59 | 1.25 |

## Failures

These figures are of about commit `1657547`. Five nodes with stripes and without TLS share eight cores of the VM, whose other cores are busy, under 15,000 requests/s.
Requests queue during and after a stall, so the highest latency exceeds it.

```sh
bench/failover DIRECTORY --erasure-coding --baseline PREVIOUS_BINARY --rate 15000 --seconds 4 --setup-seconds 3 \
  --scenarios kill-one pause-one kill-owner pause-owner kill-two-owners pause-two-owners
```

| ms | longest stall | `de1f7e8` | target | highest latency | `de1f7e8` |
|---|---|---|---|---|---|
| log and store node killed | 30 (24–35) | 31 (19–51) | 30; **missed** once | 38 (32–76) | 53 (25–87) |
| ... paused | 30 (21–37) | 56 (22–96) | 30; **missed** twice | 49 (39–74) | 78 (44–195) |
| owner killed | 196 (175–216) | 230 (224–251) | 300 | 219 (191–224) | 259 (250–259) |
| ... paused | 277 (260–280) | 308 (269–309) | 300 | 292 (280–450) | 421 (372–445) |
| two owners killed | 209 (184–212) | 237 (228–275) | 300 | 217 (202–303) | 351 (307–378) |
| ... paused | 291 (273–302) | 295 (274–316) | 300; **missed** once | 318 (303–406) | 328 (296–444) |
