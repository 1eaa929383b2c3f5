# A read error got a healthy node refused as replaced

Date: 2027-01-09. Commit: e436ff1. Status: fixed.

**Found** by a model reading the fix for [former hosts](former-host-evicts-replacement.md), and shown by making `generation` unreadable and unwritable for one start.

**Cause.** A read error counted as no generation, so the start raised the one in etcd. If the write then failed too, the intact file was lower than etcd's at the next start.

**Fix.** If no directory has a generation and one cannot be read, the start fails before it writes to etcd, and names the file.

**Test.** `test_generation_that_is_briefly_unreadable_does_not_supersede_its_node`.

**Cost.** A node whose only `generation` is permanently unreadable needs that file deleted.
