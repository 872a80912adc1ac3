# Hit counts that stay in the process

Every pass of a breakpoint with `--hit-count` parked, was stored on the agent's disk and was numbered by the coordinator. On busy
two-core hosts, a count that was never reached caused aborts in 6 of 6 runs.

## Options

| | Why not, or why |
|---|---|
| Each member tests `% N` on its own passes | Wrong by up to one hit for each member. |
| A share for each member | The coordinator must follow every member's birth and death, and a new member starts with no share. |
| A share as a budget that the stub counts down | Passes that are on their way to the coordinator would be numbered after later ones, so `% 100` in a plain loop would not pick the hundredth. |
| **One counter for each host, and shares as ranges of its numbers** | Chosen. A member's death loses nothing. A range can cover passes that are already on their way, so one host's order is exact. |

A host that is alone gets the whole count, and its stubs work out `% N` themselves. Otherwise a share is half of the unmet numbers
that are free, divided by the hosts, and all are recalled when fewer than 32 are free.

| Passes that left their process, of 100,000 (`TestFewPassesLeaveTheirProcess`, answers at once) | |
|---|---|
| `% 100`, one host | 1,001, of which 1,000 are hits |
| `100000`, ten hosts | 187 |
| `% 10000`, three hosts | 673 |
| `1000000000`, ten hosts | 10 |

An unmet pass takes 2.7 µs (`BenchmarkUnmetHitCount`), the same as a false condition: nearly all of it is the signal.

## A host that is away with a share

Three choices: count its share as used, and fire early; count it as unused, and lose a hit if its silent passes turn out to cross
one; or wait. Only waiting is never wrong. Tests with small numbers give out no shares, so they go on without the host.

## A wrong guess

The hit log's highest number looked like a safe floor for the count. It is not while a lone host holds the whole count: its hit
number 1,000 can be listed before its report of passes 900 to 1,000, which would then be added on top. The floor is used only when no share is out.

## A host that reboots

Its counter goes, and passes that wait on its disk were numbered again, though the coordinator might have counted them. The first number
was then skipped, and `--times 1` never fired. Numbering only what is on a disk would put a sync before each stop.

The book now keeps each counter's last spans that had a hit, and the host asks for them. Once it has reported all that is left of that counter, or has left the fleet,
the hits that were given and never listed are owed, and the next passes take their places. A host that has left and returns with such a hit makes one too many.
That was judged better than a breakpoint that never fires.

A first version forgot the passes that wait for a reader, and made up for a hit that was still on the disk. The test with real processes found that; the model had no reader.
