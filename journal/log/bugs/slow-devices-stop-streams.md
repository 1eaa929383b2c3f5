# On slow log devices, a burst stopped streams and fenced healthy owners

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found** in the simulator, and shown by a model testing saturation: on devices of 1 MiB/s, 24 MiB took 73 s and 300 MiB of frames, with 39 takeovers, and a reader stalled for 13 s.

**Cause.** Three fixed times took a queue for a failure. A frame that took over 1 s made its node refuse appends and heartbeats. An append timed out after 5 s, and was sent again. An owner whose oldest batch waited was taken over.

**Fix.** A frame has 1 s plus its transfer time at 512 KiB/s. A member that accepts a later heartbeat has therefore received an append, and is completing writes. While it does, the append does not time out, and the wait does not count toward a takeover.

**Tests.** `SlowDeviceTest`.

**Cost.** A device that stalls during a frame of 2 MiB refuses requests after 5 s instead of 1. Writers still leave it after their hedge delay, unless three members stall at once. Devices below 512 KiB/s still count as stalled.

**What is left.** On d6f7602, with the faster moves, the finder's script had no roll and no takeover, but a reader still stalled for 3.8 s. [The balancer's moves](../../disk/bugs/moves-between-saturated-devices.md) caused that.
