# A queue's consumer was shown as the root of its request

- **How it showed.** A process dialled its broker and handled messages. Its stack ended at `main.main` with no gap, as if the work had begun there. So did a server that accepts without package `net`, as Hertz's does.
- **Cause.** "A process that has never accepted a connection is a root" was a guess, and only `net`'s accept counted.
- **Fix.** A process stops being a root at any accept or connect that it makes by a system call of its own, and at any read from a socket outside a call that the hooks have seen. Writing to a peer, as to a metrics server, does not count.
- **Test.** `TestConsumerIsNoRoot` in e2e/links.
- **Left.** Work that comes in the replies to a process's own HTTP or gRPC calls, as from SQS, looks like a load generator's loop. A C library's sockets pass no hook. Both still show a root.
