# `--gone-check` dropped a host that served in a later boot

Found by a model tester of the clock and the roster of hosts. It had rebooted, and started its service on a peer's word.

**Cause.** The platform was asked only about the boot in which the host had joined.

**Fix.** Hosts remember in which boot another has asked them. The platform must call those boots ended too, and the hosts let it start nothing meanwhile.

**Cost.** One call to every host before the drop, all of which must answer or fall silent.

**Test.** `TestAHostThatServesInALaterBootIsKept`.
