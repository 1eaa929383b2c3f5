# A cluster stayed full after a lost node had returned

Date: 2027-01-09. Commit: 58d97ac. Status: fixed.

**Found** by a model testing stripes and repair.

**Symptom.** Five nodes at 69% filled up while one was lost or draining. After its return, or the cancellation of the drain, they stayed full, even with a sixth node.

**Cause.** One refusal by a full owner failed a whole step of the handoff, including objects that all owners had, and no partition with a full owner was tried again. Each node waited for the others to free space.

**Fix.** After a refusal, the sender only probes that node, and drops each object that all three owners confirm. It goes on to the end of the range, and then waits only for the owners that lacked something, for at most a minute.
Counting any three holders was rejected: two surplus holders would count each other, and both drop.

**Tests.** `CancelledDrainFreesTheSurplusCopies`, `ReturnOfALostNodeFreesTheSurplusCopies`.

**Cost.** While an owner is full, its unfinished ranges are probed again every minute, which can keep their garbage for one more cycle. Not measured.
