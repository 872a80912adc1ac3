# Sharing one fleet

## The problem

250 engineers who each stop the fleet for two minutes use more than a working day. So most work must not stop it, and the
stops that remain must be fair and must never be left behind.

## Decisions

**Holds, not a lock.** One owner of the pause was the simpler design, but a colleague who is reading the stopped fleet then has
it resumed under them. A pause is a set of holds, and ends with the last. Only stepping needs to be alone.

**Turns by owner.** First come, first served lets one hot breakpoint fill the queue of a pause. The next hit shown is that of the
owner who has waited longest.

**Clearing drops queued hits.** Otherwise "clear, continue" shows another hit of a breakpoint that no longer exists, once for each
thread that was parked. They stay in the list, with their stacks.

**Which resume lets a thread go.** A hit can be announced just after the coordinator has resumed, and its answer can overtake the
resume's datagram. "Release every acknowledged hit at the next thaw" would then skip that hit. An extra call before each resume
would cost a round trip to the slowest host. So the answer names the pause that shows the hit, the clock protocol tells each
host which pauses are over, and a host that still has an unshown hit stays held and starts the next pause.

**A session is a long poll.** A prompt or editor keeps one `watch` call open, which also brings it changes. It counts as gone
8 s after its last call. TCP alone would not notice a laptop that is closed.

**Past a rate limit, a hit is still a hit.** It is listed with a note and no stack, so counts stay exact. Only a pass whose
condition could no longer be tested, or that found the ring full, is just counted.

**An unknown group.** A group with no members must be accepted, and a mistyped one refused, and the two look alike. A name within
two edits of a known group is refused, unless it differs only in a final number or letter (`shard-b`). `--new-group` overrides.

**JSON over HTTP/2, not gRPC or Connect.** The browser makes the same calls with no generated code, lull itself does not depend
on the library that it weaves hooks into, and the whole of it is one generic type. The cost is decoding: a 129 KB stack takes
3 to 6 ms with `encoding/json` and about 1 ms with `goccy/go-json` or the v2 experiment (three decodes each, busy machine).
That did not seem worth a second JSON library; shrinking the stack from 307 KB did more.

## What the first crowd showed

`TestCrowd` gives 250 engineers a connection and a `--mine` breakpoint each on one line of Fernhill, ten services deep.

| | Stacks that reached the front door | `stack` p99 | `print` p99 |
|---|---|---|---|
| First run (load average near 500) | 0 of 200 in the benchmark; most ended after 2 to 4 hops | 174 ms | 109 ms |
| After the changes in [captures.md](captures.md) (load average near 30) | 641 of 653 | 31 ms | 22 ms |

Every reader of hits first woke for every hit. By arithmetic, 250 readers and 50 hits a second would have taken a good part
of a core, so each owner has a signal of their own.
