# A backing file with an unusual name escaped an import's validation

Date: 2027-01-09. Commit: d8d82da. Status: fixed.

**Found** by a model reading the code. With `--follow-references`, a truncated backing file was imported if it was named `file:PATH`, `json:{...}` or with bytes that are not UTF-8.

**Cause.** Every reference that was not an existing path counted as a server's URL. `qemu-img info` replaces invalid bytes in the names that it reports.

**Fix.** A reference must be an existing plain path, or use one of QEMU's network protocols. Any other is refused.

**Test.** `test_reference_that_cannot_be_validated_is_refused`.

**Cost.** Such an image must be merged with `qemu-img convert` first, even if its files are complete or its `json:` names a server.
