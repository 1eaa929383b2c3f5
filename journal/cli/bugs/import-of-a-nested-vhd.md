# A fixed VHD was imported as the VHD that its disk starts with

Date: 2027-01-09. Commit: 3917100. Status: fixed.

**Found by** a model testing the clients. The import exited with 0 and had the inner image's contents, even with `--format vpc`.

**Cause.** QEMU takes a footer's copy at offset 0 before the footer at the end, and in a fixed VHD those bytes are the guest's.

**Fix.** Such a file is refused. The message says how to import it as raw.

**Test.** `test_fixed_vhd_whose_disk_starts_with_a_vhd_is_refused`.

**Cost.** None.
