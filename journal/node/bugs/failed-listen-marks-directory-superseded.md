# A start without the host's address superseded the node's own directories

Date: 2027-01-09. Commit: 8ab7efa. Status: fixed.

**Found** by a model testing the operator's tools. A node that started before its interface had its address refused every later start, as if it had been replaced. [An earlier fix](former-host-evicts-replacement.md) had caused it.

**Cause.** The process took any `kAlreadyExists` for its replacement, and Abseil maps `EADDRNOTAVAIL` to that code.

**Fix.** The two checks that find a replacement return a status with a payload, and only that marks the directories.

**Test.** `test_start_before_the_host_has_its_address_can_be_repeated`.

**Cost.** None.
