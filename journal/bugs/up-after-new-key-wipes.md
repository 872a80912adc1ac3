# Under `lull up`, a lost database wiped a fleet whose key had once been replaced

Found by a model tester of the operator's tools. 22 hits and a breakpoint were gone after the advised `lull forget earlier-hosts`.

**Cause.** An idle host could bring back a fleet of another name only with a ticket from before the loss ([replaced-key-breaks-recovery](replaced-key-breaks-recovery.md)), and `lull up` makes a new one at each start.

**Fix.** A fleet that has a key other than its first gets a mark among its revocations, which names both and reaches every host. A host with that mark is known whatever its ticket.
If a breakpoint was set or a service has joined first, it is refused as in [late-key-wipes-fleet](late-key-wipes-fleet.md), and keeps what it has.

**Cost.** None. A fleet gets the mark when a host first joins this release.

**Test.** TestAnIdleHostWithANewTicketBringsBackAFleetWhoseKeyWasOnceReplaced in e2e/sharing.
