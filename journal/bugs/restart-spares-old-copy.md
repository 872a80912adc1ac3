# `lull restart` starts a second copy beside one that a start script has left

Found by a model tester of the operator's tools.

**How it showed.** The script had put its program in the background and ended. Nothing was signalled.

**Cause.** The supervisor gave up on a group whose leader it had reaped, since the number might be another's.

**Fix.** It looks among its own descendants, for those in that group and those whose record says that they came from that launch. The second finds daemons in a session of their own.

**Test.** `TestRestartEndsWhatAStartScriptLeft` in e2e/frontend.

**Cost.** A restart also ends a service's workers in other groups, unless they were started by `lull run`.
