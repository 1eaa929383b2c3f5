# A node with one full device could not start after a change of its devices

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found** by a model testing the store's devices. With a later device filled by other files, the failure or addition of another one made the node exit with `ENOSPC`, also after the change was undone.

**Cause.** A changed store writes a new identity to every directory, and only the first had a reserve file to free.

**Fix.** Each later directory has a spare file of 1 MiB, which is deleted if the identity does not fit. Without one, as after an upgrade, the former identity is deleted first. A crash at that point makes the directory count as replaced, which keeps its packs.

**Test.** `StartsWithOtherDirectoriesOnFullDevices`.

**Cost.** 1 MiB per device. A device whose filler takes the freed space at once still stops the start.
