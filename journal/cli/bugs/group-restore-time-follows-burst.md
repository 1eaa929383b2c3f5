# `group timeline` suggested a time after the burst

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found** by a model testing the HTTP API. A disk joined the VM after the attack, and the documented rewind restored the ciphertext with status 200.

**Cause.** The time was raised to the latest start of the members' histories, without a comparison with the burst. One disk had the same mistake twice: its oldest state was suggested for a burst whose start had expired, and a range that began within a burst made its own start that of the burst.

**Fix.** A burst gets a restore point only if that precedes it, and otherwise `no_restore_reason`. The search begins a minute before the range. Following a burst back without a bound would read the whole history of a guest that always writes encrypted data.

**Test.** `RestorePointTest` in `tests/api`.

**Cost.** `restore_time` and `restore_sequence` can be `null`.
