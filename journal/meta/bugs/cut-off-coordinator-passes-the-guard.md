# One cut-off node let `reset-etcd` pass on a working etcd

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found by** a model testing the operator's procedures.

**How it showed.** Whenever that node responded first, `reset-etcd` replaced the tokens, and `cluster recover` listed the four healthy nodes as missing.

**Cause.** Only the view of the first node to respond counted.

**Fix.** The command also asks up to three of the nodes that a view calls missing, if they respond to it, and uses the view with the fewest missing nodes. That node also coordinates the recovery.

**Tests.** `test_node_that_is_cut_off_does_not_report_the_others_as_missing`.

**Cost.** One more description of the journals before a recovery, and up to 3 s for each with a host that drops packets.
