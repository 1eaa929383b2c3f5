# `image import` refused intact files

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found** by a model that followed the documents as an operator. A compressed qcow2 of QEMU's backup job was "truncated", as were a qcow2 with lazy reference counts of a killed QEMU, and a file of `zstd --long=31`. A labelled or v7 tar, and a VMDK descriptor with a byte order mark, were "raw".

**Cause.** The check demanded the whole last sector of a compressed cluster, which only `qemu-img convert` writes. `qemu-img check` rejects outdated counts. Three signatures and an option were missing.

**Fix.** A cluster that ends in a partial sector is decompressed, and refused only if its stream is incomplete. A dirty image with lazy counts skips `qemu-img check`, but not the checks of its length. A tar is also recognized by its checksum.

**Test.** `test_qcow2_need_not_fill_the_last_sector_of_a_compressed_cluster`, the two tests after it, and three cases of `test_container_is_unpacked_unless_it_is_truncated`.

**Cost.** zstd can take 2 GiB of memory for such a file.
