# A fenced QEMU overwrote a restore after its host was renamed

Date: 2027-01-09. Commit: 4cf9e0d. Status: fixed.

**Found by** a model testing clients.

**Symptom.** The hypervisor's name changed, the gateway restarted, and a fenced QEMU that reconnected was the newest writer.

**Cause.** The directory of the attachment files has the host's name, since hosts may share a state directory. The next gateway started with an empty one.

**Fix.** A gateway moves the files of Unix clients from the directories of its address under other host names into its own, if they have its boot id and PID namespace.

**Rejected.** Naming the directory by the boot id. No gateway could then tell an earlier boot's directory from another host's, to delete it.

**Test.** `test_fence_outlasts_a_change_of_the_host_name`.

**Cost.** A gateway's start reads the files of all hosts that share its state directory, cluster and address. That was not measured.
