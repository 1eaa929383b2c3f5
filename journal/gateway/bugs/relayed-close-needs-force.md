# A relayed client that closed with requests outstanding left its disk needing `--force`

Date: 2027-01-09. Commit: 80d4701. Status: fixed.

**Found by** a model reviewing the fix of [lost connections](lost-connection-detaches-writer.md), which caused it.

**Symptom.** libnbd or `qemu-img bench` closed a relayed connection without awaiting its replies. A restore then needed `--force`.

**Cause.** The relay's send of a reply failed, and it closed the channel. It had either not yet read the end of the client's input, or the owner's session ended with the channel's error before it read that end.

**Fix.** A relay also sends `end_of_output` if a send or a confirmation shows that the client has closed its socket. A channel that closes after that frame reports the end of the stream to every operation, so the owner detaches the client.

**Test.** `test_relayed_writer_that_closes_with_pending_writes_is_detached`.

**Cost.** None known. No frame changed.
