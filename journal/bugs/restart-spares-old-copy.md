# `lull restart` starts a second copy beside one that a start script has left

Open, for the daemons under "Left".

Found by a model tester of the operator's tools.

**How it showed.** The script had put its program in the background and ended. Nothing was signalled.

**Cause.** The supervisor gave up on a group whose leader it had reaped, since the number might be another's.

**Fix.** It looks among its own descendants, for those in that group and those whose record says that they came from that launch. The second finds daemons in a session of their own.

**Test.** `TestRestartEndsWhatAStartScriptLeft` in e2e/frontend.

**Cost.** A restart also ends a service's workers in other groups, unless they were started by `lull run`.

**Left.** A daemon in a process group of its own is spared if a nested `lull run` started it, or if the supervisor may not read its record because it is not dumpable.
The first has the record of a service in its own right, as do those that an autoscaler starts, which a restart of the autoscaler must leave alone. So no rule ends only the one.
`TestRestartEndsADaemonUnderANestedRun` in e2e/frontend is an expected failure.
