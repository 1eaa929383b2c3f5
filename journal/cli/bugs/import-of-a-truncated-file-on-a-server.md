# A truncated backing file behind a URL was imported

Date: 2027-01-09. Commit: 5611ba6. Status: fixed.

**Found** by a model testing the validation of references. qemu-nbd served the bytes of a truncated qcow2, which an overlay named as its backing file. The import succeeded with wrong bytes.

**Cause.** The validation reads files through descriptors, and accepted every server's URL unread.

**Fix.** A URL is refused, except for a backing file that is stated to be raw.

**Still open.** That raw file is checked for neither truncation nor modification. A server's bytes could be compared with their partition table, which was not tried; most protocols do not show a writer.
Refusing every URL would close this, and would also refuse the exact import of an overlay on an NBD export, such as an image of Varve.

**Tests.** `test_truncated_backing_file_on_a_server_is_refused`. `test_truncated_raw_backing_file_on_a_server_is_refused` is expected to fail.

**Cost.** Any other file on a server, even a complete one, must be copied to the host first.

## The fix

Every URL is refused, and the error names `qemu-img convert`, which merges the chain into a file that can be verified. Reading the partition table over the network would have found only some truncations, and no writer.
`test_truncated_raw_backing_file_on_a_server_is_refused` passes now. The part of another test that imported through a URL is gone.
