# `restore-many -` reopened standard input

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found** by a model that followed the documents as an operator. It restored a disk whose line the shell had already read, and failed with a socket or another user's pipe.

**Cause.** It opened `/dev/stdin`.

**Fix.** It reads descriptor 0.

**Test.** `test_restore_list_is_read_from_the_descriptor_of_standard_input`.

**Cost.** None.
