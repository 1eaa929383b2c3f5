# A command aborted if standard error was full or closed

Date: 2027-01-09. Commit: 75d885d. Status: fixed.

**Found** by a model testing commands as operators run them: the exit status was `SIGABRT` instead of 1.

**Cause.** `fmt::print` throws on a failed write.

**Fix.** Diagnostics use `fwrite`. A closed standard descriptor is also reserved at the start, since the next file or socket would take its number and receive the output.

**Test.** `test_unwritable_standard_error_keeps_the_exit_code`.

**Cost.** None.
