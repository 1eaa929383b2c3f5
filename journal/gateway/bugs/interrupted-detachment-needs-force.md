# A gateway's restart during a detachment left the disk needing `--force`

Date: 2027-01-09. Commit: 1c92ad5. Status: fixed.

**Found** by a model testing d9d20c9, which caused it. A QEMU with a second node unplugged its disk while the gateway was cut off, and the gateway restarted. A restore needed `--force` even after the QEMU had exited.

**Cause.** The file said `is_detached` before the detachment, and the next gateway believed it.

**Fix.** That flag had two meanings. The acknowledged request number, which the owner forgets, is now cleared before the detachment, and `is_detached` is set after it. Only moving the flag would have failed a return
after a kill between the two, as lost writes. A handshake also clears the flag before it resumes the attachment, since it may never start a session.
The next gateway knows from [the recorded close](replugged-disk-stays-refused.md) that it can detach at once.

**Test.** `test_next_gateway_detaches_a_retained_writer`.

**Cost.** One more rewrite of the file per such detachment.
