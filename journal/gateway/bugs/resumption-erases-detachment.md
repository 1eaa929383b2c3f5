# A cleanly closed disk needed `--force` after a reader had resumed its attachment

Date: 2027-01-09. Commit: f4497e0. Status: fixed.

**Found** by a model testing the fixes of the gateway. A QEMU's reader resumed the attachment of its detached writer and quit, and the disk moved before its next fold. Commit c67f487 did not have it.

**Cause.** A resumption erased the owner's record of the detachment, and the second detachment found no writer to record. The next owner recovered the writer from the log.

**Fix.** The record stays until the attachment writes a higher request number. That needs [increasing numbers](second-writer-takes-lower-numbers.md).

**Test.** `test_detached_writer_stays_detached_after_a_reader_resumes_its_attachment`.

**Cost.** None.
