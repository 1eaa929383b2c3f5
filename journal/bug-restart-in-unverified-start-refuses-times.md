# A restart during an unverified start refuses times although all clocks are right

**Found by** a model testing [the unverified start](bug-wrong-clock-blocks-start.md), which introduced it.

**How it shows.** Three of six nodes return from an outage and serve, one of them restarts, and the others start. Times from a disk's last write before the outage until a minute or more after the restart stay refused. Sequence numbers work.

**Cause.** With half of the nodes missing, the error has no bound. Only the process that opened a period can verify it, so the period of the stopped one is closed with its bounds.

**Fix.** None was attempted. A period could record its offset from its host's clock, or its peers' periods, so that another process can verify it. Deleting it unverified could give wrong restores.

**Test.** Expected to fail: `RestartDuringAnUnverifiedStartOnRightClocksCausesNoRefusal`.

**Cost.** None.
