# An event loop in C got events for sockets that it had closed

Open for sockets that the agent borrows under a slow clock. For a listing, a [stated limit](../../docs/limits.md).

Found by a model tester of services and tools: about a dozen in 67,000 closes while `lull doctor` ran in a loop, and one in 63 pauses.

**Cause.** The agent reads a socket by taking a copy of its descriptor. A socket leaves its epoll sets only with its last descriptor, so one that the service closed just then stayed in.

**Fix.** `lull doctor` borrows nothing from a program that is not in Go, and reads `/proc/PID/net/tcp` for it. Go's poller removes a socket before it closes it. The TCP guard no longer
scans in the tick after a resume, and to put limits back it borrows only the sockets that it changed.

**Wrong guess.** Reading the table for every process took 20 to 70 ms an agent on a busy machine, before each user's first breakpoint.

**Test.** `TestListingBorrowsNoSocketFromAProgramThatIsNotInGo` in `internal/doctor` lists a listener, a connected pair, and unconnected, UDP and Unix sockets, in a child that a seccomp filter kills if any thread borrows one. The guard's part has none.

**Why some stay.** `TestListingLeavesNoClosedSocketInAnEpollSet` used to count the events themselves, and failed once on a busy machine. The kernel holds each file for an instant as it lists `/proc/PID/fd`.
A program with none of lull's code got 7 such events in 690,560 closes while it listed its descriptors, and none in 712,600 while it did not. Nothing else says which process has a socket.

**Proof for the listing.** epoll(7) says that a descriptor leaves an interest list "only after all the file descriptors referring to the underlying open file description have been closed", and advises `EPOLL_CTL_DEL` first.
Reading a link in `/proc/PID/fd` takes such a reference, whoever reads it, so `lsof` and `ss -p` do what `lull doctor` does. The test now wants that no event outlasts the listing.
This does not cover the agent's borrowing, below. That holds the socket across several system calls, nobody has asked for it, and the agent could freeze the process meanwhile.

**Cost.** That time, on hosts with a member that is not in Go.

**Second fix.** Under a slow clock, the guard first asks the kernel which sockets have data queued, and borrows only those from a program that is not in Go. That costs one listing of its network for each scan.
A C loop with 128 idle sockets got 272 such events in 2,933 scans that borrowed them all, and 2 in 9,369 that only listed its descriptors.

**Left.** Busy sockets are still borrowed from running processes while the clock runs at under half its rate. All are when a host is asked about a lost one, or about a full connection's sender. No option can be set without a descriptor.
`TestASocketThatIsClosedWhileBorrowedLeavesItsEpollSet` in `internal/base/proc` closes one in the middle of the loan, and is an expected failure.

**Tried and not kept.** A trial program froze a C event loop for each scan, with the agent's freezer, and borrowed all its sockets. Each run took 5 s.

| Idle sockets | Events for closed sockets, running | Frozen | Median stop | Longest stop |
|---|---|---|---|---|
| 128 | 17 in 2,111 scans | 0 in 1,768 | 1.7 ms | 8.5 ms |
| 4,096 | 0 in 108 scans | 0 in 102 | 49 ms | 63 ms |

That ends the events, the listing's too. But `lull doctor` and the question about a lost host come while the clock runs, where such a stop could cause an election.
And each stop can [cut a read short](pause-cuts-transfer-short.md) or [restart a timeout](pause-restarts-socket-timeout.md), in just these programs.
