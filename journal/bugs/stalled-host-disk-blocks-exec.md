# An agent's stalled disk held up its services' Go commands

Found by two model testers. After a new breakpoint, a command hung for the whole stall of 12 s.

**Cause.** The agent stored new orders before it used them, under a lock that each start needs.

**Fix.** It uses them at once. It waits 500 ms for the write, and not at all while one is overdue.

**Cost.** A host that loses power in such a stall has older orders, until it has asked for the present ones.

**Test.** `TestAStalledDiskHoldsUpNeitherTheEnrolmentNorTheOrders`.
