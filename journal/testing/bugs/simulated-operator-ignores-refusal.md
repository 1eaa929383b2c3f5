# The simulation's liveness phase ignored the advice of a refusal

Date: 2027-01-09. Commit: 8377b7c. Status: fixed.

**Found** by simulator seed 8200010 of fe70f9c. A direct client made no progress, since [a restore had fenced a direct writer whose connection was then lost](../../gateway/bugs/reconnecting-client-escapes-fence.md).

**Cause.** That refusal is intended, and lasts until a gateway's client has written. The phase tried the direct connection first, and so never reached the gateway.

**Fix.** After that one error, on a disk that has been fenced, it writes through the gateway, and still requires a later direct write to succeed. No limit changed.

**Test.** That seed passes. CI does not run it.

**Cost.** None.
