# One rule for the order of a count

## The problem

Passes were put in order by several rules, each added for one bug: turns after an outage, turns after a wait for a share, polls near a hit, questions after a late pass, and turns among a host's own passes.
Stops, snapshots and `error --times` skipped most of them, and so [picked a later pass with no note](bugs/agent-restart-picks-wrong-pass.md). So did [a pass that needed no reader](bugs/later-pass-overtakes-on-its-host.md).

## The rule

Each host reports a watermark: the time up to which its passes have verdicts or are on offer. A number is certain once every host's watermark is past it.
`hitcount.Watermarks` applies that on the coordinator, and `hitcount.Pending` among one host's rings. Neither does I/O. What still differs between passes is only how long they wait.

| The missing host | A pass waits |
|---|---|
| Has told of an earlier pass | 15 s |
| Has not reported since the coordinator took over | 3 s, or after a lone restart until it has called |
| Has yet to answer a question | 5 s; 0.2 s if a thread may wait behind the pass; not at all if its own does, or if no hit is near |

A hit that is numbered sooner has a `doubt`, which names the hosts. So has a later hit of such a host, from before that moment.

## Options for a pass whose thread waits

| Option | Why not |
|---|---|
| Ask first, as captures do | Each snapshot's thread would wait for the slowest host of its group. |
| Wait a few milliseconds, and then mark the hit for good | A host that is only busy would mark many right hits. |
| Store the doubt, and clear it as hosts report | A stop, a snapshot and the list each have their own copy of the hit, and a follower would never see it cleared. |
| **Number it at once, ask meanwhile, and keep the hit back until the answers have come** | Chosen. A stop is announced up to 0.25 s later, in a pause that is erased. A snapshot is listed up to 1 s later. |

Giving every pass its place as it leaves its ring, and voiding those that fail their test, would need no order on the host. It was not built: a share assumes that every place counts.

## What went wrong on the way

- The doubt was first a part of the note. Three places rewrite a snapshot's note, and each dropped it. It is now a field.
- A watermark taken at the end of a scan was up to 1 s old in the report that the scan caused. All rings are now read before any pass is dispatched.
- The simulator in `fleetsim/passes` found two wrong hits with no mark that the hand-written tests had passed. Misses were counted without their records while another host's request waited, though that host had had more passes since.
  And a host's answer cleared a doubt before its earlier pass had been offered: 10 of 600 seeds showed that. 1,500 seeds then passed.
- A host with a share was taken to be complete, so its passes past the share could be overtaken with no mark. The simulator showed that once it had shares, in 1 of 120 seeds. Any host whose watermark is short of a counted pass now counts as overtaken.
- A model tester found three more. A failing request often stops waiting just before its ruling comes, and such a hit kept its first doubt though every host had answered. A host that offered one pass was not named for an earlier one that waited for a reader.
  And a cleared count named no host that had yet to call.
  The second fix first read the host's latest watermark, which may be an answer about the very passes that it offers. That marked right hits, and `TestHitCountsAreExactOnAFullDisk` failed once. It now reads the request's own.
- A watermark only rises, so one from a wrong clock switched the rule off for as long as the fleet's lag. The simulator has no lag, and a model tester's real fleet, 35 s behind, showed 26 wrong hits with no mark.
  A rebooted host reported before it had the fleet's clock. And a new leader dated its questions before it had learnt the lag, which put every host's watermark up to 39 s ahead.
  A host now gives no time until it has the clock, and a leader that is still learning takes the time from the report. Capping a watermark by the leader's clock would have mended only the first.
- The pass that waited for a reader was overtaken with no mark once more, when the reader answered first. Its host then offered it behind a later one, and only the first offer was looked at.

## Cost

A hit whose thread waits costs one question for each other host of its group, and one more call of its own host. Near a hit, hosts that have a request waiting are asked too. Neither was measured.
Watermarks are not stored. The count keeps only the time up to which it has gone ahead of any, so a new leader marks every host's hits from before then.
Passes in shares have no times, so a hit that waited while they were reported is marked even if it is right.

The lines are counted with [the log of passes](pass-log.md), which landed in the same commit.
