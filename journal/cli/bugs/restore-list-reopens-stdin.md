# `restore-many -` reopened standard input

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found** by a model that followed the documents as an operator. It restored a disk whose line the shell had already read, and failed with a socket or another user's pipe.

**Cause.** It opened `/dev/stdin`.

**Fix.** It reads descriptor 0. A model testing that fix found that it failed on a nonblocking pipe, so it also polls.

**Test.** `test_restore_list_is_read_from_the_descriptor_of_standard_input`, `test_restore_list_is_awaited_on_a_nonblocking_pipe`.

**Cost.** None.
