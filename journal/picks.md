# Picking requests, breaking at errors, and keeping finished calls

To catch one customer's error took three refusals, and a condition on a query parameter caught 0 of 5: the parameter is in the first service, and the line in the last.

## What a call carries

A token in `tracestate` already takes 60 of the promised 64 bytes.

| Design | Why or why not |
|---|---|
| Test the header in each service | Most services do not pass it on. |
| Send the value, or its hash | Servers outside the fleet would get a secret, or a way to guess one. |
| Three more characters, with two or three numbers of 10 bits | Every parser would need two lengths, and a number would soon mean something else to a message in a queue. |
| **Numbers of 16 bits in the room of a missing tag, and then of the caller's caller** | The token keeps its length. The usual case, of no tag and up to two selectors, loses nothing. |

A request that has no room left says so with one bit, and its passes are undecided. A load generator in the fleet sends tokens too, so "no token" cannot mean "enters here": a call that is made for no request has a flag.

The agent writes the table of selectors while requests read it. Two tables and a switch would still tear for a thread that sleeps through two changes. So an entry keeps its place, and has a sum.

## Errors

The hook is where the status is written. Waiting for the body would give the text of every HTTP error, but lose the handler's frames for `WriteHeader(500); return`.
On Fernhill the first version showed no frame of the failing service, since its handlers return their errors, as all of gRPC's do. So `fmt.Errorf` and `status.New` note their callers while such a breakpoint is set.
`errors.New` does not: a hook would end the static initialisation of every sentinel, and its text can be searched for.

One request's captures came in the wrong order at the first attempt, since each host writes its own to its disk first. Holding the reply until the coordinator has the hit would delay each hop by two disks.
So a list is sorted by time, and only a pass under `--times` waits, up to 10 ms, for its number.

## Finished calls

| Where they are kept | Why or why not |
|---|---|
| With the request, on the heap | A snapshot would have them, but a callee's own calls go when it returns, and the collector's pace would change. |
| With the hit | Each hit would cost a search of all hosts, whether or not anyone asked. Not built. |
| **In a ring in each process** | Nothing leaves the process until someone asks. A busy customer overwrites it, and the list says so. |

gRPC's messages are printed by reflection, with a limit. Their `String` methods run the program's code, and take as long as the message is large.

## What it costs

`go test ./internal/token/abi -run XXX -bench Picker`, on a shared AMD EPYC: 0.40 µs where a request enters, with ten headers, a query and baggage, and 250 selectors that use its names.
Later services test nothing. A pass through an armed line still costs its trap, as [a false condition](../docs/performance.md#reading-and-stepping) does. `error` has no trap for a request that succeeds.

`go test ./internal/weave -run XXX -bench Echo -benchtime 20x`, against the plain build, on a busy machine. Each is one run, with an error of about 0.9 points for gRPC and 1.5 for HTTP.

| Build | Empty gRPC call | Empty HTTP call |
|---|---|---|
| The last release | −4.0% | −3.7% |
| With queues and the list of requests | −5.3% | −5.0% |
| With all of this page too, and nothing armed | −4.9% | −5.0% |
| The same with `-selectors 250` | −5.5% | −5.5% |

So no cost shows with nothing armed, but the error is too large to prove the aim of 0.5%. The whole has no room left under the limit of 5%.

## A test that failed once

Three logpoints lacked most of their passes. Stalling the agent at random showed the same in one fleet of three: the passes were listed as undecided, since the trap had doubted each one on a connection's goroutine.
The guess was a circle of stale words that look like contexts, which spent all of a condition's steps. But 16 more fleets did not fail, so the guess is unproven.
Bounding that walk was tried and undone: a true context that was deeper than the bound was then taken for nobody's, and `--mine` listed a stranger's passes.
