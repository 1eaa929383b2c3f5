# A failed send counted as the client's close

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found by** a model testing the NBD server by reading it.

**Symptom.** After a send had failed, as for lack of memory or at the limit of a TLS key, a restore or deletion under the running writer needed no `--force`. It was shown only in the simulator.

**Cause.** The sender shuts its socket down, so that the reader ends the session. The reader took that end of the input for the client's.

**Fix.** The node and the gateway keep the writer if a send has failed with anything but a reset. A proxy's FIN or reset still cannot be told from the client's.

**Tests.** `FailedSendIsNoClose`.

**Cost.** None.
