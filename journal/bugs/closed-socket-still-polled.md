# An event loop in C got events for sockets that it had closed

Found by a model tester of services and tools: about a dozen in 67,000 closes while `lull doctor` ran in a loop, and one in 63 pauses.

**Cause.** The agent reads a socket by taking a copy of its descriptor. A socket leaves its epoll sets only with its last descriptor, so one that the service closed just then stayed in.

**Fix.** `lull doctor` borrows nothing from a program that is not in Go, and reads `/proc/PID/net/tcp` for it. Go's poller removes a socket before it closes it. The TCP guard no longer
scans in the tick after a resume, and to put limits back it borrows only the sockets that it changed.

**Wrong guess.** Reading the table for every process took 20 to 70 ms an agent on a busy machine, before each user's first breakpoint.

**Test.** `TestListingLeavesNoClosedSocketInAnEpollSet` in `internal/doctor`. The guard's part has none.

**Cost.** That time, on hosts with a member that is not in Go.

**Left.** Sockets are still borrowed from running processes while the clock runs at under half its rate, and when a host is asked about a lost one. No option can be set without a descriptor.
