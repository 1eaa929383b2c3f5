# Restores dropped `--max-history`

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found by** a model testing the backup.

**How it showed.** The restored project had unlimited history.

**Cause.** `format::Project` lacked the field.

**Fix.** It has it. Older manifests lack the value.

**Test.** `test_every_setting_returns_under_any_quota`, which fails if a project has a limit that it does not set.

**Cost.** None.
