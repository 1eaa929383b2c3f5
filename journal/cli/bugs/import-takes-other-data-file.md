# An import took a qcow2's data file from the working directory

Date: 2027-01-09. Commit: 1d64dc7. Status: fixed.

**Found** by a model testing the clients. Two directories each held a qcow2 image with `data_file=disk.data`. In one, an import of the other's image with `--follow-references` published the wrong disk.

**Cause.** QEMU 7.2 resolves a relative data file against its working directory, and the validation checked the same file. Backing files and VMDK extents resolve against the image's directory.

**Fix.** The import is refused unless that path leads to the file of the same path, or else name, beside the image. That covers each image of a backing chain. Passing QEMU another path would guess which file was meant.

**Tests.** `test_relative_reference_is_not_taken_from_the_working_directory`, `test_data_file_in_another_directory_needs_an_absolute_path`.

**Cost.** A relative data file that lies elsewhere needs an absolute path, and an image with one must be unpacked first. The refusal says so.
