# The documented replacement of a credential failed running VMs

Date: 2027-01-09. Commit: 39d298b. Status: fixed.

**Found** by a model testing the clients. It followed the security page, restarted the gateway with the new credential, and granted the disk 5 s later. The waiting write got `EIO`, and later reads `EPERM`. 6a6ba3d does the same.

**Cause.** A grant belongs to the name of a credential, and the page did not say to repeat it. A gateway cannot tell a missing grant from a revoked one, which must be final.

**Fix.** The procedure was wrong, not the code: the page now has commands that repeat the grants before the restart, except where a name now denotes another disk. The other order still fails the disk. Retrying while the name differs was rejected, since a VM whose grant was withheld on purpose would hang.

**Test.** `test_running_client_continues_under_the_replacement_credential` runs those commands.

**Cost.** None.
