# An agent with a stalled disk never followed a new leader

Found by a model tester of the promises under faults. Stops stayed off for everyone.

**Cause.** Joining waited for the write of the enrolment.

**Fix.** As for [stalled-host-disk-blocks-exec](stalled-host-disk-blocks-exec.md).

**Cost.** The same.

**Test.** `TestAStalledDiskHoldsUpNeitherTheEnrolmentNorTheOrders`.
