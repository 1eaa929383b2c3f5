# A lost wake-up deadlocked a store

Date: 2027-01-09. Commit: b22326c. Status: fixed.

**Found** by a model that recorded clients' requests under faults. Under writes, collection and scrubs, a node stored nothing more until its restart, at the health `ok`.

**Cause.** In `DeviceScheduler::acquire`, a class counts as waiting once its queue's head is granted, but that head raises the class's virtual time only when it runs.
Another class could see it as earlier and sleep without a deadline. The head then raised itself past that class and slept too. A running step normally wakes both,
but a step on a deleted pack ends without suspending, before either has gone to sleep.

**Fix.** Raising the virtual time notifies. The predicate depends on which classes wait, on their virtual times and on the pause, and every change of these now notifies.
A deadline on the wait was not added, since it would only hide the next such mistake. `LoopScheduler` polls, and is not affected.

**Test.** `DeviceSchedulerTest.StepsThatDoNotSuspendLeaveNoTaskWaiting`, in which two of five steps never ran before the fix. Random schedules did not show the bug, because
simulated time stands still within a loop iteration; the test pauses the host instead.

**Cost.** At most four more wake-ups per contended background step. Not measured.
