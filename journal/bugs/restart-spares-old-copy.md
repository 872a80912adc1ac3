# `lull restart` starts a second copy beside one that a start script has left

Found by a model tester of the operator's tools.

**How it showed.** The script had put its program in the background and ended. Nothing was signalled.

**Cause.** The supervisor gave up on a group whose leader it had reaped, since the number might be another's.

**Fix.** It looks among its own descendants, for those in that group and those whose record says that they came from that launch. The second finds daemons in a session of their own.

That missed a daemon that is not dumpable, whose record the supervisor may not read, and one under a nested `lull run`, which has a record of its own.
So each launch also has a mark, in the soft `RLIMIT_LOCKS`: descendants inherit it, anyone may read it, and the kernel has ignored it since 2.4. A nested `lull run` of another group sheds it, so an autoscaler's services outlive its restart.
And a process that outlasted SIGKILL, as another user's does, was passed over in silence. `restart` now fails, and starts no second copy.

**Tests.** `TestRestartEndsWhatAStartScriptLeft`, `TestRestartEndsADaemonThatIsNotDumpable`, `TestRestartEndsADaemonUnderANestedRun` and `TestRestartFailsIfItMayNotEndTheOldCopy` in e2e/frontend.

**Cost.** A restart also ends a service's workers in other process groups, unless `lull run` started them in another of the fleet's groups. In a fleet file's services, `ulimit -x` prints a number of 19 digits.

**Left.** There is no mark if the service sets the limit on file locks itself. Only the record is then left to go by.
