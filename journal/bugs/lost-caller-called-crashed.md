# A living caller was called crashed once no host reported it

Found by reading the code behind [keep-loses-shown-caller](keep-loses-shown-caller.md), and shown by a test.

**Cause.** Every process that left an inventory was taken to have exited. That is untrue if its host is forgotten or dropped by `--unreachable-is-gone`, if another machine or home takes the host's name,
or if its agent restarts without `/dev/shm` and lists it as a new process. Removing a host also removed the processes that its agent had since reported under another name.
And a binary that could not be fetched gave the same error code as a process that has exited.

**Fix.** The coordinator notes whether a host has seen each process end. If none has, the gap is `unknown`. When a reader finds nothing of a listed process, its agent is asked.

**Cost.** A dead caller on a forgotten host is `unknown`. So it is with `--unreachable-is-gone`, or if its host reboots to a new address or machine id.

**Left.** Another machine with the same name, address, home and machine id passes for a reboot. Nothing tells those apart.

**Tests.** `TestOnlyADeadCallerHasCrashed` in e2e/sharing, and `TestAProcessHasEndedOnlyIfItsHostCanTell` in internal/coordinator/hosts. No test shows the binary's case, which needs a fetch to fail while the session lasts.
