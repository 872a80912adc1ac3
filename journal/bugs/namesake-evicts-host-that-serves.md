# A second machine with a host's name took it off the roster

Found by a model tester of the clock and the roster of hosts. The first one's agent was down. Its service was forgotten, and answered in a pause.

**Cause.** A name was given away as soon as its agent did not answer.

**Fix.** An agent takes a host's place only in the same boot, at the same address, or if that host was known to be idle. Otherwise it becomes another host, or with `--name` waits until the first has left.

**Cost.** A replacement at a new address with the same `--name` starts no service before `lull forget`, `--gone-check` or `--unreachable-is-gone` has dropped the old machine.

**Test.** `TestAnotherMachineGetsABusyHostsNameOnlyOnceThatHasLeft`.
