# A Windows line end split a rack into two failure domains

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found by** a model that followed the documents as an operator.

**How it showed.** `cluster init --node $(cat nodes.txt)` with CRLF made `rack-3\r` and `rack-3` two domains. The loss of that rack lost blocks of all eight disks.

**Cause.** Nothing validated the attribute.

**Fix.** `cluster init` and `node add` refuse surrounding whitespace and invisible characters, and domains that differ only in case. The status table lists the domains.
Existing files must keep working, so each node strips the domains as it reads the records. Stripping its own at registration would have split a rack whose names all end in `\r` during the upgrade.

**Tests.** `test_other_spelling_of_a_host_directory_or_domain_is_refused` and `MembershipStripsWhitespaceFromFailureDomains`.

**Cost.** A cluster with a split domain moves data after the upgrade.
