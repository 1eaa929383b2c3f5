# Overlapping exports published an incomplete file

Date: 2027-01-09. Commit: 75d885d. Status: fixed.

**Found** by a model testing commands as operators run them. Two exports to one path, each with pid 1 in its container, replaced a backup with a partial file, with exit code 0.

**Cause.** The partial file was named by the pid. The second export failed to create it, removed it, and created it again on a retry. The first then renamed that file.

**Fix.** The name is random. `O_TMPFILE` would need no name, but NFS, a usual target of backups, lacks it.

**Test.** `test_export_leaves_the_partial_file_of_another_process_with_its_pid_alone`.

**Cost.** None.
