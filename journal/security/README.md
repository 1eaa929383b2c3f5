# Journal: security

Generated by `scripts/index-journal`.

- [Safety rules: grants, tokens and projects](safety-rules.md)

## Decisions

| entry | date | status |
|---|---|---|
| [A revocation is recorded, delivered and confirmed](decisions/grant-revocation.md) | 2027-01-10 | current |
| [The history quota is a verdict per project, which owners apply to their heads](decisions/history-quota.md) | 2027-01-10 | current |
| [Projects are prefixes of names, and quotas are reservations](decisions/projects-and-quotas.md) | 2027-01-10 | current |

## Bugs

| entry | date | status |
|---|---|---|
| [An added node accepted revoked credentials](bugs/added-node-accepts-revoked-credential.md) | 2027-01-09 | fixed |
| [An added node revoked the name of an etcd member](bugs/added-node-revokes-etcd-member.md) | 2027-01-09 | fixed |
| [A caller chose the audit time](bugs/audit-time.md) | 2027-01-09 | fixed |
| [A command or gateway trusts a node that only other nodes have revoked](bugs/clients-trust-revoked-node.md) | 2027-01-09 | fixed |
| [Two errors named another project's disk](bugs/errors-name-other-projects-disks.md) | 2027-01-10 | fixed |
| [An expired gateway credential failed a returning reader for good](bugs/expired-credential-fails-reader.md) | 2027-01-09 | fixed |
| [A client's bytes made every later gateway abort](bugs/forged-replay-mark.md) | 2027-01-09 | fixed |
| [A gateway on its host's name listened on every interface, and its upgrade hung its clients](bugs/gateway-listens-on-wildcard.md) | 2027-01-09 | fixed |
| [`client grant` accepted any client, had no bulk form, and listed dead grants](bugs/grant-commands.md) | 2027-01-10 | fixed |
| [Peers without a credential could occupy all connections](bugs/handshakes-occupy-all-connections.md) | 2027-01-10 | fixed |
| [A gateway could not list the exports of a credential with several hundred grants](bugs/listing-many-grants.md) | 2027-01-09 | fixed |
| [A mistyped `revoked_credentials` revoked nothing, silently](bugs/mistyped-revocation-is-accepted.md) | 2027-01-10 | fixed |
| [New disks yielded allowances without bound](bugs/new-disks-yield-allowances.md) | 2027-01-10 | fixed |
| [A client can bind a name in the gateway's network namespace](bugs/proxy-socket-can-be-bound.md) | 2027-01-09 | fixed |
| [A revoked client's relayed requests went on being applied](bugs/relayed-requests-outlast-revocation.md) | 2027-01-09 | fixed |
| [Replacing a host revived a revoked credential](bugs/replaced-host-revives-credential.md) | 2027-01-09 | fixed |
| [The documented replacement of a credential failed running VMs](bugs/replacement-credential-lacks-grants.md) | 2027-01-09 | fixed |
| [Replacing a credential silently skipped a deleted image](bugs/replacement-credential-skips-deleted-images.md) | 2027-01-09 | fixed |
| [A restored grant did not help a VM that once had two nodes](bugs/restored-grant-stays-refused.md) | 2027-01-09 | fixed |
| [A revocation waited for a dead watch](bugs/revocation-misses-dead-watch.md) | 2027-01-09 | fixed |
| [A revoked grant stayed effective on a node without etcd](bugs/revocation-without-etcd.md) | 2027-01-09 | fixed |
| [A revoked administrator could force a recovery](bugs/revocations-need-etcd.md) | 2027-01-10 | fixed |
| [After the revocation of a host, its etcd member could not be replaced](bugs/revoked-etcd-member-not-replaceable.md) | 2027-01-09 | fixed |
| [A revoked grant returned](bugs/revoked-grant-returns.md) | 2027-01-09 | fixed |
| [A revoked node kept its access to etcd](bugs/revoked-node-keeps-etcd-access.md) | 2027-01-09 | fixed |
| [A revocation left an open past state pinned](bugs/revoked-past-state-stays-pinned.md) | 2027-01-09 | fixed |
| [A scrub took a cached block for a stored one](bugs/scrub-trusts-cache.md) | 2027-01-09 | fixed |
| [A TLS 1.2 connection never replaced its key](bugs/tls-1-2-key-limit.md) | 2027-01-10 | fixed |
| [TLS 1.2 alerts took memory without bound, and RPC accepted TLS 1.2](bugs/tls-alert-queue.md) | 2027-01-09 | fixed |
| [Over TLS, replies before a disconnect were lost](bugs/tls-disconnect-drops-replies.md) | 2027-01-09 | fixed |
| [After a recovery, the documented undo of a revocation deleted nothing](bugs/undo-of-revocation-names-former-prefix.md) | 2027-01-10 | fixed |
