# Every walk of a service's memory has a budget

## The problem

A word of -16 wrapped a bounds check in the copier. It took that for a type, and the agent spun and grew by hundreds of MB a second.
The walk's one limit was tested between batches, so it could not stop a loop within one. Mending that check was not enough: a test
that overwrites random words of a real process (`TestAnyMemoryIsCopiedWithinBounds`) crashed the old copier elsewhere within 0.3 s.

## Decisions

| Question | Chosen | Why |
|---|---|---|
| Where the limit is | In the reads: `base/budget` is spent by each look, block and queued pointer | A new loop is bounded without its author thinking of it. A deadline would give different images on a busy host, and bounds no memory. |
| What a spent budget gives | The image so far | The second read and the evidence have budgets of their own. |
| Call records | One budget for each question, which grows with the goroutines that are really there | A flat one would be too small for a million goroutines, or would let a damaged list run for many seconds. |

A scan of goroutines now keeps 2 MB of pages, and only the records that matter. With a million goroutines in each of three processes, an agent
with a 64 MB buffer peaked at 119 MiB. On four cores at a load average of about 130, the fleet was held for 0.4 s with 100,000 goroutines and
2.6 s with a million. A list of each request's goroutines, kept by the hooks, would make the scans needless.

A partial snapshot used to lose a caller with many goroutines, since it lacked the one entry of their table that the link names. It now
has the footprint of the request's records, and a scan of it passes over the goroutines that it lacks.

## Large captures

A caller's copy beyond 64 KB ended after 10 ms, and 3,000 small sessions take 12. So what a capture had depended on the host's load, in silence.

- No limit at all loses the whole caller if the reply goes first.
- **Stages** were chosen. After each, all is read again, and the copier checks that the request is still there. The image is the last
  stage that passed, and the hit says if it was cut short. The thread of a large capture waits for its callers too, within the park that it already had.

The second reads cost something: a full 8 MB took 236 to 267 ms on busy cores, where the old code stopped at 142 ms with 5.1 to 7.4 MB. A default
capture has one stage, and took 0.26 to 0.38 ms against 0.28 to 0.33.

Two more faults showed once the test had no retry, on four cores beside twelve busy loops:

- `break` returned after 200 ms without the roots, and a capture without them lacks the collector's globals. It failed 12 runs of 12. Taking
  the allocator's records anyway did not help. Arming a capture now waits for that member's roots.
- A host's first copy at a place decodes its tables, which took about 4 ms, or a whole park. The capture then fell back on the thread's own copy.
  That first copy now gets 20 ms more.

With both, 12 runs of 12 passed.
