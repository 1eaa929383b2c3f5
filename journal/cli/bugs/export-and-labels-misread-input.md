# An export changed its file's owner, and a comma split a label

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found** by a model that followed the documents as an operator. `disk export` over a file left it with mode 0600 and the caller as its owner. `--labels a=x,y` set two labels.

**Cause.** The export renames a new private file. A label without `=` got an empty value.

**Fix.** The new file gets the former one's owner and mode, if the caller may set them. Such a label is refused.

**Test.** `tests/cluster/test_command_files.py`.

**Cost.** An empty value must be written `KEY=`.
