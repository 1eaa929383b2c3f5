# An immediate restart failed with "Address already in use"

Date: 2027-01-09. Commit: ae8496a. Status: fixed.

**Found** by a model that killed and restarted nodes: twice in 408 restarts.

**Cause.** The kernel tears down an io_uring after its process has ended, and a pending accept keeps the listener until then. The gateway and `cluster up` waited for that, but `node run` did not.
This is inferred for those two failures, which did not recur.

**Fix.** A node retries each listener for about four seconds.

**Test.** `test_restarted_node_waits_for_its_address`, in which the test holds the port.

**Cost.** A node whose port is really taken reports that four seconds later.
