# After `disk reconnect`, a deletion under a vhost-user guest needed no `--force`

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found by** a model testing hypervisors.

**Symptom.** The deletion succeeded, and the guest's next write failed.

**Cause.** The gateway closed a kept connection to get a new channel, and detached its session as if the hypervisor had left.

**Fix.** It records that it closed the connection itself, and suspends the session.

**Tests.** `test_guest_stays_a_writer_when_the_gateway_closes_its_kept_connection`.

**Cost.** None.
