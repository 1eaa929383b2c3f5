# One stalled disk blocked every request of `cinder-volume`

Date: 2027-01-10. Commit: a05eeecb. Status: fixed.

**Found by** a model reading the OpenStack drivers.

**Cause.** The handshake, the first read and the close of an export ran in eventlet's only thread.

**Fix.** They run in its thread pool, like the copies.

**Test.** `test_stalled_handshake_blocks_no_other_green_thread`.

**Cost.** Each stalled export holds one thread of that pool, which has 20 by default.
