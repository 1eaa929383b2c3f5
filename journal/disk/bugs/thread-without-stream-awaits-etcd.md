# Most readers did not resume after a gateway's restart without etcd

Date: 2027-01-10. Commit: 8f637b3. Status: fixed.

**Found** by a model testing the resumption of readers. Of 1,500 readers of an image, about 260 resumed within 20 s.

**Cause.** A server thread that had no stream waited to create one, which needs etcd, before it would redirect the reader to the thread with its pin.

**Fix.** Without etcd, such a thread redirects at once. All 1,500 then resumed in 5.5 s. That model wrote the change.

**Test.** `test_readers_on_all_nodes_resume_after_a_gateway_restart_without_etcd`.

**Cost.** None.
