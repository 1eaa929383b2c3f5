# Large writes starved on a saturated gateway that restarts

Date: 2027-01-09. Commit: 180f151. Status: limit.

**Found by** `bench/fault_run --tls --seed 3662085779`, which a model ran. It first passed with a stall of 14.7 s against a limit of 15.

**How it showed.** A repetition at a load average of 60 to 95, on a build that logged every wait of over a second, failed: 11 disks had no reply for 120 s.
Their owner was receiving a payload for the whole life of each gateway process: 1 MiB, in the disk that was traced. No admission, put or read took over 5.3 s.

**Cause.** The gateway sent about 9 MB/s for 100 disks. Its channels took turns of 128 KiB, so a round took 1.4 s and a payload of 1 MiB needed 11 s.
The run restarts that gateway within 8 s, which discards every partial payload. The first run's logs fit this, but do not prove it.

**Attempt, undone.** In 180f151 a channel that had begun a buffer of over 128 KiB sent its rest, up to 1 MiB, ahead of the other bulk senders. A model that tested it found a round nine times as long for everyone else:
without any fault, quiet writes of 64 KiB took 33 s instead of 5 on a saturated link of 25 Mbit/s, and 17 to 38 of 100 bulk disks still starved under restarts. That was worse.
Ordering whole sends by age was rejected on paper: after a restart, the last disk would wait for the whole backlog of all the others.
Left to try: the same change, with an idle channel's single frame passing the bulk senders.

**Tests.** `LargeBufferWaitsForTheOtherSendersOnlyOnce` is expected to fail. `HugeBuffersDelayAnotherSenderByBoundedParts` guards the quiet sender.

[The runs](../../testing/measurements/stalls-in-fault-runs.md) before and with the attempt.

**Now a limit.** `docs/guarantees.md` states this behaviour, and `LargeBufferGetsAnEqualShareOfASaturatedConnection` asserts it in place of the expected failure: a test that expects the impossible invites a harmful fix.
