# Repeating the recovery page booted the former candidate

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found** by a model that followed the documents as an operator. The second pass failed to create its clone, and QEMU booted the first one.

**Cause.** The page used fixed names, and left its socket and the extracted file.

**Fix.** The names contain the sequence, and both files are removed first.

**Test.** The page's test now boots another state first.

**Cost.** None.
