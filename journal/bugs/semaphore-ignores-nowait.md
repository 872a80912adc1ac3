# `semtimedop` with `IPC_NOWAIT` waited out its timeout

Found by a model tester, in a program from `lull build`. The C library's hook had the same fault.

The kernel refuses such an operation with `EAGAIN`, which is also its error for a timeout. Both repeated the call until the fleet's clock reached the deadline.

Now an `EAGAIN` that comes in under half of the real time that the kernel was given is returned as it is. The flags are not read, since one call may mix operations that wait with ones that do not.
The cost is up to two readings of the clock in each timed `semtimedop`.

`TestSemaphoreRefusesWithoutWaiting` and `TestGoSystemCalls` show it.
