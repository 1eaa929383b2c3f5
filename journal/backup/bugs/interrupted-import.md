# An interrupted import held its project's quota

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found by** a model following the documents as an operator.

**How it showed.** After Ctrl-C, the same import was refused, although the project listed nothing.

**Cause.** The command deleted its staging disk only on return.

**Fix.** It also does so after SIGHUP, SIGINT and SIGTERM. After SIGKILL, the disk [expires](abandoned-upload.md).

**Test.** `test_interrupted_import_releases_its_quota`.

**Cost.** None.
