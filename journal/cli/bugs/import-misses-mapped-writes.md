# A file that was written through a shared mapping was imported torn

Date: 2027-01-09. Commit: 1d64dc7. Status: fixed.

**Found** by a model testing the clients. A process rewrote pages of a raw file through `MAP_SHARED`. The import succeeded, with a state that the file never had.

**Cause.** The import compared size and modification time. A store updates that time only if its page is clean.

**Fix.** After reading the time, the import syncs each regular file that it opens, which write-protects its pages. In the other order, a store between the two would hide all later ones.
tmpfs, ramfs and hugetlbfs have no writeback, so a file there is checksummed before and after the import. A read lease would show a writer there too, but needs the file's owner, and refuses a file that is merely open.

**Remaining,** by reasoning. The checksums miss a change that is undone before the import ends. The time misses a writer that dirties pages just before and after a sync that fits in one tick of the kernel's clock, and no other page later.

**Test.** `test_file_that_is_written_through_a_shared_mapping_is_refused`.

**Cost.** An import waits for its files' writeback, and reads the data of a file in memory twice more. Not measured.
