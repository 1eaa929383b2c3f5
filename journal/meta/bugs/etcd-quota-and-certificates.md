# etcd's quota and certificates

Date: 2027-01-09. Commit: 52412f0. Status: limit.

**Found by** a model reading the documented limits.

**Certificates.** Nothing warned if a renewed certificate was not copied to an etcd member. Each node now exports the expiry of the certificate that each member
presents, and `VarveEtcdCertificateExpiring` alerts 90 days before. The cost is that libcurl decodes the certificates of each new connection; not measured.
`test_certificate_expiry_of_each_etcd_member_is_exported` shows it.

**The quota (open).** At its quota etcd refuses every put, so folds stop, and then writes. Nothing is lost. No fix keeps writes running. A fold may reuse log space only once the root that replaces it is where a takeover reads it,
and only a put that compares the stream's record both publishes that root and excludes a fenced owner. Under its alarm etcd applies only reads and deletions, each of which needs a key that was put before,
so any stock of prepared keys ends, as does the log. Compacting, defragmenting and disarming the alarm automatically was not attempted: defragmentation blocks a member, and frees nothing if the
live keys fill the quota. `FoldsContinueAtTheQuota` in `tests/disk` shows it, and is expected to fail.

**Now a limit.** `docs/guarantees.md` states this behaviour, and `FoldWaitsAtTheQuotaAndLosesNothing` asserts it in place of the expected failure: a test that expects the impossible invites a harmful fix.
