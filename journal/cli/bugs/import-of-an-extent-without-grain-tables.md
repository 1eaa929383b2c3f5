# An ESXi snapshot that ended before a grain table was imported

Date: 2027-01-09. Commit: 5611ba6. Status: fixed.

**Found** by a model testing imports, with a hand-made COWD extent. The import succeeded without the snapshot's later writes. An seSparse extent had the same bug.

**Cause.** A missing table reads as unallocated grains, and only mapped bytes were required.

**Fix.** A COWD extent must hold its grain directory and each table that it lists, and an seSparse extent its region of tables. A flat extent is not parsed, since a guest can write those headers.

**Tests.** `test_cowd_extent_that_ends_before_a_grain_table_is_refused`, `test_sesparse_extent_that_ends_before_its_grain_tables_is_refused`. No file from ESXi was tried.

**Cost.** One read of each extent's header and directory.
