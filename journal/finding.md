# Finding a request, and catching a recovered panic

## Where the trace id lives

A request's record is 64 bytes, and an empty HTTP echo was already close to its 5%.

| Option | Why not, or why |
|---|---|
| 16 more bytes in every record | Every request would take the next size class, traced or not. |
| Send the id in the token | 22 more characters make 71 bytes a call, and the limit is 64. |
| Send a 32-bit hash in the tag's place | At 20,000 traced requests a second, a four-hour breakpoint would match a stranger about one time in 15. |
| A larger record only for a request with `traceparent`, marked by a bit of its ID | Chosen. The stub follows the goroutine's request and compares both words. |

None of the first three was built. The price of the last is that a service sees an id only if its caller's tracing sent one.

Three more headers would have been three more map look-ups for each request. The hook that already sees each HTTP/1.1 line now notes, from a
name's first letter and length, whether any could matter. So a plain request makes no look-up, where it made one or two. HTTP/2 makes four.

| Empty HTTP/1.1 calls with no such header | Before | After |
|---|---|---|
| User instructions a call (cachegrind, one caller, no collections, 3 runs; plain is 79,940 to 80,063) | 83,494 to 83,636 | 83,407 to 83,492 |
| BenchmarkEcho/http, 15 rounds, in turns on a loaded machine (each about ±2, and controls from -1.5 to +2.0) | -3.8, -3.9, -3.7% | -3.3, -5.0, -5.8% |

So no work was added, but the timed runs were too noisy to show that this echo stays under 5%.

A goroutine that is not the handler has an id only by a context, and the copier only guesses at contexts. Such a hit goes to a reader before it gets its id.
Logpoints skip all of this in a process that has never seen a `traceparent`.

## When to stop for a recovered panic

At `gopanic` nobody knows yet who will recover, and `encoding/json` panics for every value that it cannot encode. A list of frameworks' recovery
functions would miss each program's own middleware. In `gorecover` the panicking frames are still on the stack and the recovering frame is known, so the hook is there.
It leaves out the standard library's own guards, and panics that stay in one package of a dependency. The program's own recoveries always count:
an extra stop can be narrowed with a condition, but a missed one is silent. It is a new location, since `panic` is documented as one that nothing recovers.

## Changing a condition

A condition is partly tested in the process and partly by a reader. Arming the new one over the old would give a pass in the ring the wrong second half:
from `name+"x" == "y"`, which lets everything through, to `name == "y"`, which leaves nothing to test, it would be a false hit. So the agent disarms,
drains its rings, and arms again. The first version drained only a breakpoint that was still armed. Under load a test then listed three false hits: the breakpoint had been
suspended, and its last passes, which ring no bell, were still in the ring. So a suspension drains too. A thread that loses its core inside the stub for the whole change can still be late.

That left a moment with neither condition. It has since been replaced by editions: the new condition is armed over the old in one write, and each hit says which let it through.
`TestChangeOfConditionMissesNoPass` and `TestNoPassFallsBetweenTwoConditions` show both halves.
