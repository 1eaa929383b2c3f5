# A restore of several disks to one time broke the order of writes

Date: 2027-01-10. Commit: 1e8a2c2. Status: fixed.

One client wrote a counter to five disks in turn, each write after the acknowledgement of the previous one. The disks had five owners. `disk restore-many` to a whole second then sometimes
gave a write without an earlier one. With the hosts' clocks within 2 ms, that spoiled 0 or 1 of 20 seconds. After a step of 10 ms on all hosts, it spoiled 5 to 7.

Each owner stamped writes with its own estimate of cluster time, and a write's round trip is shorter than the difference between two estimates. The command also resolved each disk's time
separately, so a write could land at or before the time on a disk that had already been resolved.

[Floors and cuts](../decisions/floors-and-cuts.md) fix both causes. `FloorsTest` checks the order of all timestamps, and a cut at each of them, with skews of up to an hour, migrations,
takeovers and gateway restarts. `test_write_order.py` checks a real gateway, also across a restart that keeps its connections.
