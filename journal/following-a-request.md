# Following a request in a step

## The problem

`step` crossed a service only from the line that made the call, on the goroutine that made it. Real servers call from
goroutines that they start, from pools, and from deep in client libraries, so nobody could find that line.

## Decisions

**The mark goes on the request.** A call that is proven to be for a marked request carries the mark, whichever goroutine makes it.
The mark takes two spare bytes of the request and eight spare bits of the token, so neither grew. One word in the process says which
mark counts, so ending a step is one write, and no stale mark needs finding.

| Option | Why not |
|---|---|
| Arm the place for everyone, and walk each hit's callers | Every other request's pass would hold the clock for a few ms. Not built. |
| Let the hooks pass the mark from a call on to its request | A call that an earlier step had marked could be in flight, and a peer could send the bit. The agent passes it on instead, once the coordinator has ruled. |
| One bit for the mark, as before | It could not tell such a late call from this step's. |

**Calls that are already on their way** have no mark. Those that a handler has taken are found by asking every host, level by level. Those still in
a socket are listed in every process, which compares each new request with the list. Both happen only if the request has a call in flight.
The list was first inside the structure that every reading of the records fetches, which made that 4 KiB.

**`until` in a pool.** The stub lets pass any goroutine of another request that is being served. A worker has no request of its own, so a reader looks
at the contexts in its frames. A goroutine that shows none is left out from then on, or a busy background loop would starve the step.

**Two things looked like one request, and were not:** the next message on a stream that many requests share, and the next turn of a client's loop. Both were found
by reading the design against the rule of proof, and both now end the following.

**A goroutine's end.** `wg.Done` runs before the end, so by then the waiter has gone on. Its trap is therefore armed from the start of any step in a goroutine's last frame.

**A `go` statement.** The scheduler can have no trap. So the step stops at the call to `newproc`, and knows the child by its parent and closure.

**Blocked lines.** Nothing can tell a channel that never delivers from a slow one. A timer can be read, so a step waits for one that is due, and gives anything else 5.5 s
of fleet time. Real time would not do, since the clock starts at 1/256 of its rate.

## Real systems

Each was built unedited by `lull build`, and run on loopback under eight clients. A stop was taken at a random line before the call, and `step --remote` given on the command line.
The machine's load average was about 55 on 32 cores.

| System | Lines | The id | Same request | Median, with the command's start |
|---|---|---|---|---|
| etcd 3.7.4: gRPC proxy to three members | 8 | The key | 100 of 100 | 55 ms |
| Caddy 2.10.2: reverse proxy to two file servers | 25 | The query | 100 of 100 | 65 ms |

Both make the call on the handler's goroutine. Fan-outs and pools were tried only in the project's own tests. In Caddy the request is an argument that escapes, and could be
read only after a `next`.
