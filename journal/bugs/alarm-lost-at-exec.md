# An alarm was lost in an exec of a Go program

Found by a model tester. The alarm never rang, and `getitimer` gave it 272 years.

The C library's hook carries an alarm through an exec by setting the kernel's timer for centuries ahead, with the deadline as its interval. A program without that library has no hook to take it over.

Now the agent looks at the timer of each such program at its exec, and sets it to the time that is left. That costs one more injected call in each of these execs.

`TestAlarmOutlivesExecIntoGo` shows it.

What is left: [inherited-alarm-counts-real-time](inherited-alarm-counts-real-time.md).
