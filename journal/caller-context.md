# Caller context

A hit must lead to the frames of every caller, in other processes, for under 64 bytes a call and under
5% of throughput. Prototypes had ruled out interceptors (7 to 12%), so the hooks are compiled in.

All figures here are from one shared 32-core AMD EPYC virtual machine at load averages of 10 to 180,
with Go 1.26.8 and grpc-go 1.85.0.

## The goroutine is the call record

A table of records needs a free list, and leaks an entry for each response body that is never closed.
It was not built. A goroutine waits on one call at a time and the runtime never frees a `g`, so a link is
the goroutine's index in `allgs` and a sequence number. A body or a stream keeps its call's id and puts it
on whichever goroutine reads it. Only then, or for a stale link, does the reader scan all goroutines.

The price was that a caller between two reads had no record, and showed as `returned`. [proof.md](proof.md) mends that, and replaces
the rules under "Whose work is a goroutine doing?".

The layout and the codec are one package, `internal/token/abi`, compiled both into lull and into the
service's runtime, so the two cannot drift apart.

## Placing hooks

The prototype matched source text. Hooks now name a declaration and a place in it (entry, returns, beside
the one statement that calls something), and take parameters by position. One table fits Go 1.26 and
1.27, three copies of HTTP/2, and grpc-go 1.80 to 1.86. A hook with no place, or two, fails the build.

## Whose work is a goroutine doing?

Inheriting the request on `go` is right for errgroups and wrong for a pool that starts workers on demand:
each later job would show the first request's frames.

| Option | Why not |
|---|---|
| Trust only contexts | A hit in an optimised errgroup child often has no live context |
| Pass the sender's request along with each value on a channel | A connection taken from a free list would carry its last user's request |
| Lose the request on any receive | Breaks a pool that one request makes for itself |
| **Lose it on receiving from a channel that anyone else has sent on** | Chosen |

Each channel keeps a 16-bit hash of its only sender, or "many". Two requests collide once in 65,534, and
that matters only until a third sends. Library code is sheltered from the rule, since its channels carry
connections and replies.

A goroutine with no request is a root only in a process that has never accepted a connection. Anything
finer would call a polling worker a root.

### Workers that poll

A worker that takes jobs from a slice under a lock passes no hook, and was shown with the frames of the request that started it.

| Option | Why not, or why |
|---|---|
| Lose the request on a lock | A hook on the hottest path there is, and most children take locks |
| Lose it on a sleep or a timer | A worker with a backlog never sleeps, and a child that backs off does |
| Doubt every goroutine that is in a loop | Hides a child that ranges over its own items |
| **Doubt it in a loop that neither counts, ranges over values, nor waits for a value** | Chosen. The reader finds the loop from the frames' lines, so the hooks only note whether a context or a handler named a call's request: one byte stored. |

The first rule took a stream's `for { RecvMsg }` for a poll, which `e2e/shapes` caught. A call that only inherits
its request no longer names its caller's caller, since no frames can be checked once its process has crashed.
A batch that is taken once looks like a request's own items, and is still shown as its starter's.
No sound rule was found for it. Doubting every loop would hide each child that ranges over its own items, and still miss
`go func() { queue.pop().run() }()`, which has none. Doubting every heir would end the stack at each `go` that drops its context.
What was false was the stack's heading, "on behalf of goroutine 6". It now says "started by, or working for".
With two requests in one batch, the second one's call showed the first one's handler; with the context in the job, it showed its own.

## What the test fleet found

`testdata/shapes` keeps a value in each frame that is never sent, and `e2e/shapes` knows each request's
true route. Two wrong stacks came up:

- A stream's reader goroutine gave a job to a pool. The stack went from the worker to the handler, and
  left the reader out with no gap. Now `untraced` stands there if the request has another goroutine in
  its own code.
- A goroutine from one message of a shared stream showed its parent, which by then served the next
  message: another request's frames. Now a parent counts only while it has read no further message.

`go test ./e2e/shapes -run StopsUnderLoad -stacks 10000 -seed 3`: all 10,000 matched, with 435 members
killed meanwhile. 5,651 had no gap. Half of the routes may use shapes that need one, and on routes that avoid
the killed members the first gap must be one that the route calls for. Seeds 1 and 2 passed on earlier commits.

On the wire, at depths 1 and 10 alike: 48 bytes in HTTP/1.1, and 47 in HTTP/2 and gRPC
(`go test ./internal/weave -run ContextBytes -v`).

## Throughput

The benchmark is empty calls from a process to itself, so each call pays for both sides' hooks:
`go test ./internal/weave -run xxx -bench Echo -benchtime 25x`.

Alternating runs gave -4.4% (gRPC) and -3.1% (HTTP), within 1 point, in the machine's one quiet minute, on
the first version. On the busy machine their error grew to 2 to 5 points, and the last version read -2.7%
and -3.5%. So the builds now run side by side on one core, with a control, and count calls for each second
of CPU. That is steady to about 1 point. It is also harsher, because three processes evict each other from
the caches and a call takes two to three times as long. The first form of it read -8.5% and -10.6%: the plain
build and its control shared one file, and so one copy of the code in cache.

| Side by side, change in calls | gRPC | HTTP/1.1 |
|---|---|---|
| State in the `g`, channel hash in `hchan`'s padding | -6.4% | -7.4% |
| The same binary outside lull | -2.9% | -3.4% |
| `g` back under 512 bytes; library goroutines skip channel hooks; token written past the header map | -4.9, -5.9, -6.8% | -4.4, -3.2, -3.6% |
| Fewer defers in unary calls; a fast path in the HPACK decoder | -4.6, -5.5, -5.8, -6.3, -4.9% | -4.4, -4.4, -4.4% |
| Control, plain against plain | -0.7 to +0.7% | -0.6 to +1.0% |

**gRPC does not stay under 5% in this benchmark.** The last step gained no more than the error. What remains is
spread out: cache misses in a dozen small functions, one more header to frame and validate, and about 230
more bytes allocated for each call (by the sizes in an allocation profile).

A 64-bit sender field moved every channel up a size class, 160 bytes for each gRPC call. A token
alphabet of 64 adjacent characters would decode without a table, but includes `|` and a backtick, which a
firewall in front of an outside service may refuse. It was not tried.
