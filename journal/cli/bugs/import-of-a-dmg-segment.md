# The first segment of a DMG was imported alone

Date: 2027-01-09. Commit: 5611ba6. Status: fixed.

**Found** by a model testing imports, with a hand-made file of uncompressed chunks. The chunks of the other segment became zeros.

**Cause.** QEMU ignores segments, and reads zeros beyond the end of a file.

**Fix.** A DMG whose trailer counts more than one segment is refused.

**Test.** `test_first_segment_of_a_dmg_is_refused`. No file from `hdiutil` was tried.

**Cost.** None.
