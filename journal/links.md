# Following a request through queues, replicated logs and other languages

Stacks ended at NATS, Kafka, fasthttp, raft's apply loop and any service in another language, and `--mine` never fired beyond them.
The rule was that no reach is bought with a false caller. Figures marked "prototype" come from throw-away programs on Go 1.26.

## Other languages

| Where the token goes | Node and Python with OpenTelemetry (prototype) | Why or why not |
|---|---|---|
| The `Lull` header | Lost | |
| `baggage` | Kept | It outlives its trace, so old tokens would turn up in later requests. |
| `tracestate` | Kept if there is a `traceparent` | **Chosen.** A duplicate or a 33rd member makes Python drop everyone's state, so lull replaces its own member and adds none to a full list. |
| Both `Lull` and `tracestate` | Kept | 109 bytes, against the promise of 64. |

Both headers would have told a proxy, which copies everything, from a service. A shorter token and an empty `Lull` header as a witness came to 65 bytes.
So the caller's record keeps 32 bits of its `traceparent`, in what was padding, and the reader compares them with the callee's. A check on the wire would have
needed no record, but it would have taken the last four characters that the promise leaves. The price is that a proxy which begins spans now shows as a `foreign` gap.

Callers above that gap are unproven: a batching Node handler gave 49 of 50 concurrent calls a sibling's token (prototype).

## Which messages get a token

| Design (prototype, 128-byte messages) | NATS publish | NATS request | franz-go |
|---|---|---|---|
| A header on each | −48% | −10% | −26% |
| The same, left unparsed | −23% | −3.6% | |
| No header: the sender remembers offsets | | | −4% |

Offsets carry no tag, so `--mine` could not cross. **A message is marked only if a breakpoint could use it.** NATS requests follow the same rule, though −3.6% was within the limit:
a JetStream publish is a request too, and lull should not change stored messages while nobody debugs. Any group's breakpoint counts, since nothing says where a message leads.

The sender's stack goes in a table of distinct stacks (35 to 70 ns in the prototype; `runtime.Callers` took 600 to 1,700), whose index is in the token, so it never expires.
The request that the message was sent for goes in a ring, which does. The token has 24 characters, since 40 came to 65 bytes in NATS.

## Which message a consumer works on

| Rule | Fault |
|---|---|
| The last one that the goroutine received | False for any loop over a fetched batch, and for a ticker's work in the same `select`. |
| The innermost message variable, found by a reader | Right in 12 of 12 stops (prototype). But the process does not know it, so `--mine`, tags on later calls, captures and steps would each need a reader. |
| **The same rule, compiled into the program's own code** | A deferred call in each function that has a message. Libraries' loops are not covered. |

With the third, a consumer is a handler like any other, and everything above the runtime works unchanged. A breakpoint on such a function first came before the
function had taken its message, so `--mine` missed it after `go handle(m)`. It now goes at a marker just after.

## Replicated logs

Inheriting the last sender's request over raft's channels was false at about 75% of stops with eight clients (prototype). A reader that follows one library's reply
channel was right at 799 of 800, but again only a reader would know. So a proposal is a message that stays in its process: raft's `Log` carries it, and etcd has a table by request id.

## Channels

The prototype's best general rule looked for the job among a handler's pointers. It missed jobs passed by value and closures, and took size for type.
Marking each element cost a second buffer for each channel, which cannot be allocated under the channel's lock.
**So a channel counts its values**, once a request has sent on it, and one table has the sender of each recent number. The program's own loop says when a job begins.

The runtime ends a job as the worker turns to the same channel again. Code at the end of the loop's body would have been simpler, but it would give steps a new line to stop at in every program.
Signals (`struct{}`, `bool`, or no variable), receives inside a job (free lists) and turns that append to a batch are left out, since each gave the prototype's naive rule false callers.

## A sender's variables

| Design | Why or why not |
|---|---|
| Copy the stack's bytes in the process | Strings and structs on the heap may be freed or changed by the time of the stop. |
| Clone the goroutine as one that never runs | Every reader would work unchanged. But it needs the runtime's stack copying in four releases of Go, and pointers would show today's values as if they were old. Not built. |
| **Trap, and have the agent take a capture** | Chosen. It shares the place at which steps enter, so the stub needed no change. It is rationed, since the sender may hold its connection's lock. |

## Size limits

The prototype's header got messages at `max_payload` and at a stream's `MaxMsgSize` refused. Limits that the client knows are checked. A stream's is learnt only from its refusal,
so an acknowledged publish is sent again unmarked.

| For the rest | Why or why not |
|---|---|
| Keep clear of round sizes | The first design. [It lost messages](bugs/token-passes-unknown-limit.md). |
| Ask the broker | It needs permissions that a producer may lack, the first message must wait, and a limit can change. |
| Remember offsets or digests in the sender | The consumer would not know the tag, so `--mine` could not cross. |
| **NATS: the reply subject** | No limit counts it. A stream does not store it, so a plain publish leads to no stream's consumer. |
| **Kafka: send a refused batch again** | It needs an answer, so producers that ask for none get no token. That is kafka-go's default, so there lull asks. |

## Harmless tokens

The designs above still lost messages: one breakpoint on a line that never ran put a token on every message, and each limit that the hooks did not test was a bug. They were replaced.

| Design | Why or why not |
|---|---|
| Test each limit, and repair refusals | An eviction is no refusal, and sending again changed order and count. Deleted. |
| A reply subject on a plain publish | It turns an event into a request for streams, imports and consumers without hooks. Deleted. |
| Send digests of followed messages through the agents, and nothing through the broker | No limit would count them. But each send would wait for every host, and two equal messages would get one sender. Not built. |
| No token in any queue | Nothing would cross one, not even a tag. |
| **Only for followed requests, only where the broker has said that there is room, and only in the bytes that are written** | Chosen. [A few limits cannot be asked for](bugs/followed-token-meets-unknown-limit.md). |

A NATS `Request` keeps its token in the reply subject for any breakpoint, since the connection made that subject up and nothing stores it. Entries of a replicated log never leave their process.

These stacks crossed a queue before, and now end in `untraced`:

- Every publish, JetStream message and Kafka record of a request that is not tagged, picked, stepped or named by `--trace`.
- Those that a stream or topic with a limit in bytes may get, and those over half of a broker's limit on size.
- Those of a sender that may not list streams or describe topics, or whose broker does not answer in time.
- Those published while a NATS connection is down.

A plain publish now leads to a stream's consumer too, and so does a record whose producer wants no acknowledgement.

## What it costs

`go test ./internal/weave -run XXX -bench Links -benchtime 12x`, on one core of a shared AMD EPYC, with both ends and the broker in one process.
A tagged request has come before, and no breakpoint could use a message. The error is the 95% interval of the median.

| Transport | Throughput against the plain build | Error |
|---|---|---|
| NATS publish | +3.3% | 1.8 |
| NATS request | +0.4% | 2.5 |
| franz-go | +1.0% | 2.1 |
| kafka-go | +7.4% | 5.4 |
| sarama | −0.3% | 3.3 |
| raft | +2.5% | 1.3 |
| fasthttp | −3.3% | 4.8 |
| HTTP with a `traceparent` | −4.3% | 4.5 |
| Four empty stages of channels (8 runs) | −2.1% | 0.6 |
| A pool that answers each job (8 runs) | +2.0% | 1.2 |

The gains are noise or code layout. The two HTTP figures are too noisy to prove the limit of 5%.

The last two rows were first **−30% and −18%**. Tagged requests numbered channels too, and a channel that was numbered once stayed so. That bought nothing, since no tag follows a job.
Now each hook tests one global word, and a channel stops numbering when no breakpoint wants it. The other rows were measured before that change.

Those errors hid real misses. With 30 rounds over five orders of functions, [fasthttp, traced HTTP and the four stages](../docs/performance.md#with-nothing-armed) all lose over 5%.
The stages lose about 3 ns for each value passed, and their profile has no part over 2%. The gains of NATS publishes and franz-go repeat in every run, and their cause is not known.

That benchmark's control, a copy of the plain build, was up to 7% slower than the file that the linker had written. Once all three programs were copies, it stayed within 2.5%.

Bytes were counted as all that a process wrote, divided by its messages. A token added 49 to a call of fasthttp, 60 to a traced HTTP call, 39 to a NATS publish and 30 to a record of kafka-go or sarama.
A NATS request and its reply each had 31 more, and franz-go's compressed records 9. While only others' `--mine` breakpoints waited, no queue's message grew.


`go test ./e2e/links -run TestLinks/load -stacks 10000`, on two cores with 12 clients: none of 10,000 stacks had another request's frame, or a hop out of order.
A sender was killed 100 times, and its Kafka consumers then read their topics again from the start. 7,292 stacks had every hop, and the rest had a gap.

## Three real systems

The target was that 95% of 300 stops at random lines reach the first service's handler, with no false caller. **Only OpenFGA met it.** No false caller was found.
NSQ and OpenFGA were chosen after the work was done. Each system was built from unedited source by `lull build` at commit 82d762e3, and ran on three shared cores with eight clients.

| System | Requests | Proven to the handler | Only by "started by" | Not reached |
|---|---|---|---|---|
| OpenFGA 1.8.4: its HTTP gateway and gRPC server, in one process | Write, check, list objects | 300 (100%) | 0 | 0 |
| NSQ 1.3.0: nsqadmin, nsqlookupd and two of nsqd | Create, read, empty and delete a topic | 177 (59%) | 85 | 38 |
| etcd 3.7.4: its gRPC proxy and three members | Put, range, transaction, delete | 140 (47%) | 0 | 160 |
| The same with one member | The same | 253 (84%) | 0 | 47 |

Statements were drawn at random from the packages that serve requests. One was kept if it ran under load and not while the clients were idle, which left 162 to 238 lines for each system.
Each stop was at one of those, on a random pass from the 9th to the 24th. The rule also keeps lines that work for many requests at once, and their stops count as misses.
In NSQ, 58 further stops were in requests that a client sent straight to nsqd, and are left out. An earlier trial of etcd got 63% with other lines, so the figures do not compare.

| Why a stop had no proven way to the handler | Stops |
|---|---|
| etcd applied an entry on a member that had not taken the request | 116 with three members |
| etcd's loops for linearizable reads and for raft, which serve many requests at once | 27 with three members, 32 with one |
| etcd's apply loop before or after the work of one known entry, or making a snapshot | 17 with three members, 15 with one |
| NSQ starts goroutines with no context, as when nsqadmin asks every node | 85 |
| nsqd tells nsqlookupd of a topic in a loop, over a protocol of its own | 27 |
| A goroutine of nsqd had outlived the request that started it | 11 |

On the member that took the request, all 201 stops in the work of an entry reached the proxy's handler. So the largest gain left is to lead from another member's entry to its proposer, which would take etcd from 47% to 85%.

Each request had an id in its key, topic or tuple, and each goroutine's variables were searched for it. In 13 stops that reached the handler, the stopped goroutine showed no id, so they are not checked.
In all 85 unproven stacks the ids agreed. In two of OpenFGA's they differed, but the only id found at the stop was that of a stored tuple which the request was scanning.
Sixty more stops on those two lines read the request itself, and all agreed with the gateway's.

Leading from another member's entry to its proposer was not built. That member knows only etcd's id for the request, and nothing in it names a process. A search of the fleet by id would also have to prove that both are of one cluster.
The gap now says that no proposer is known, or that the loop works for many requests. With three members of etcd, a stop in `txn.Put` reached the client on the member that took the request, and had that gap on the other two.
