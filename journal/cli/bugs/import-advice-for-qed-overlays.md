# The advice for a backing file of unstated format failed for QED and qcow

Date: 2027-01-09. Commit: c2b90e2. Status: fixed.

**Found by** a model testing imports on real processes.

**Symptom.** The refusal of a QED or qcow overlay on a qcow2 named `.img` advised `qemu-img rebase -u -F`. For QED the refusal then repeated, and for qcow the rebase failed.

**Cause.** Neither format can record that backing format.

**Fix.** Only a qcow2 overlay gets that advice. The others are told to merge the files with `qemu-img convert`, if the backing file is an image.

**Test.** `test_advice_for_an_overlay_that_cannot_state_its_backing_format_works`.

**Cost.** None.
