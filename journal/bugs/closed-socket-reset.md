# A pause lost the data of a sender that had just closed

Found by a model tester of what lull does inside a service. Three senders wrote 1 MiB and closed, and the fleet was paused for 30 s. Each receiver got
a fraction and a reset: one had yet to accept, one had called `SetReadBuffer`, and one's sender had a `TCP_USER_TIMEOUT` of 4 s.

**Cause.** A closed socket has no descriptor, so its timeout cannot be lifted. The guard makes room at the receiver instead, but that needed a
descriptor and an unlocked buffer, and came only after 5 s. Nor was the sender told of the room, so it could give up before its next probe.

**Fix.**
- A buffer whose peer [may have closed](remote-closed-sender-loses-data.md) grows at once.
- A buffer whose size was set is unlocked with `SO_BUF_LOCK`, and gets its size back once it has been read.
- A peek at one byte sends the window update.
- A full connection in a listener's queue is reached by a BPF iterator, which sets `SO_RCVBUF`. That is undone after the accept.

**Wrong guess.** Growing every full buffer after 1 s took the back pressure off live streams in short pauses, and `TestFullStreamOutlastsAPauseAndARestart` failed.

**Test.** `TestClosedSendersLoseNothingInAPause` in `internal/inject/tcptimer`.

**Cost.** In a pause, one `sock_diag` dump a scan for each listener with a queue. The agent links `cilium/ebpf`. Not measured.

**Left.** Data can still be lost:
- if the receiver has yet to accept, and the agent is not root, the kernel has no BPF iterators or BTF, or `net.core.rmem_max` is too low for the data. A listener's options do not reach the sockets
  in its queue, and an accepted one cannot be put back. Such a socket sends no window update either, so the sender needs time for one more probe. The agent's log says when it cannot reach one.
- if the sender is on another host, and [about to give up](remote-closed-sender-loses-data.md) as the pause begins.
- with a set buffer before Linux 5.14.
