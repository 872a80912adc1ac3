# One coordinator, and what happens when it loses its disk

[The replicated log](replicated-log.md) has replaced this design.

## The problem

Confirmed breakpoints, hits and revocations must survive a coordinator that comes back with an old disk or none. It must not
answer from stale state meanwhile: an old disk would bring back a revoked ticket, and give out breakpoint ids twice.

## Options

| Option | Why not, or why |
|---|---|
| Replicate the coordinator (Raft) | Three more processes to run, to protect something whose loss only ends a pause. Not built. |
| Version the orders, and take the highest version that any agent has | A coordinator with an old disk that makes a change before it hears from the newest agent overwrites that agent's copy. Rejected on paper. |
| Orders that merge | Chosen. |

Breakpoints and hosts have ids that are never reused, and each copy carries the last id given out. An id that is missing and
not above that number was removed, so two copies merge with no tombstones and no versions. Revocations are counters, and merge
by their maximum. `TestMergeGivesTheLaterCopy` checks every pair of moments in a random history.

The coordinator holds back users' calls until every host on the merged roster has rejoined and sent its backlog of hits, or
for 4 s. With an empty roster it first waits 1 s for any agent to call.

## Things that turned out to matter

- **The key cannot be recovered from the agents.** If it could, any host could pose as the coordinator and read every other
  host's memory. So it is a file of its own, and tickets are signed claims that need no database. With a new key, agents need
  new tickets, and a coordinator that has had no breakpoint takes over the orders of the first agent that has services running.
- **Orders name their fleet.** Without that, an agent whose home had served another fleet would have deleted this one's
  breakpoints by merging, since its ids mean something else.
- **A position in a log is not enough.** A cursor of (log id, index) fails with an *old* disk, which has the same id and other
  hits at that index. Cursors, and the marks of how far each agent has been read, carry the hit's id and start again if it differs.
- **Agents keep whole stacks.** At first the plan was for an agent to keep only its own process's frames, which would have
  lost the rest of each capture with the coordinator's disk. Now the stack goes back to the agent of the hit, and is reported from there.
- **bbolt's `Batch` waits for a timer** (10 ms by default), which is on the path from a hit to the screen. `store.Update` commits
  at once, and whoever arrives during a commit shares the next.

## Found by the independent check

An agent that came back with an empty disk adopted its processes' rings, did not know the breakpoints that their hits named,
and dropped those hits. It also disarmed everything until it had rejoined. The mistake was to keep something that describes
running processes only in a place that can be lost without them. The orders now also lie in the run folder (`TestAgentRecovers`).

A coordinator with a new identity took over only from the very first agent. If that one had no services, every agent dropped
its hits. Now the takeover can come later, and an agent keeps another fleet's hits until its new one has had a breakpoint
(`TestNewIdentityTakesOverAfterAnIdleHost`).

A host's lost disk left its hits with one copy, which a later loss of the coordinator's disk then destroyed. An agent whose log
is not the one that the coordinator last read now reclaims its hits (`TestHitsOutliveOneLostDiskAfterAnother`).

A coordinator with a new identity believes that it starts a new fleet, so it granted at once. Hosts that were still ramping out
of the old coordinator's pause then left that ramp one by one as they rejoined: 366 ms of skew and an election on 21 machines,
and 361 to 541 ms on one. It also listed hits before the agents had sent theirs. The first answer was a line in the manual, to wait
10 s. The right one was that taking over a fleet puts the coordinator back where a returning one starts: it learns the clock
again, and holds back users' calls. `verify local --faults new-coordinator` then gave 5.5 to 9.8 ms in four runs.

The coordinator kept a mark for each disk of a host. An old `coordinator.db` and an old `agent.db` of the same moment then agreed, although
a second disk had reported more since: 324 of 366 hits were lost with the next disk. There is now one mark for a host, and it says that both
sides have the same hits, so none is set until a reclaim is over. It names the agent's run, since two copies of a disk can have the same hit
at one index after different ones (`TestOldDisksOfOneMomentCatchUp`).

A stop's stack was copied to its agent in one try, which failed if the coordinator was stopped just then. The coordinator now notes each stop as
uncopied until the agent reports it with its stack. The agent asks for those after a failed try, and in each session (`TestStackReachesItsAgentLate`).

## What is not covered

The hits of a host that never returns had one copy, until they got [backups](bugs/departed-hosts-hits-have-one-copy.md).

The audit log has one copy. If a coordinator has an empty disk *and* no agent reaches it within a second, it starts a
new history, and breakpoint ids can then collide with those that the agents bring later; its own win.

## Hosts that return after the coordinator has given up on them

The independent check restarted a coordinator, and cut its hosts off in mid-ramp. It ended its recovery on their old readings, and began to engage
before any had answered. Only a free fleet can correct the reference, so the hosts had to close 3.7 s by rate, and stops stayed off for 18 s.
It now engages only once every host has answered. The simulator then showed a second fault: the reference moved for any gap over the tolerance,
which a host closes between two grants, so the two chased each other for ever. It now moves only for a gap of over 300 ms.

## Hit counts were decided on one disk

The independent check removed `coordinator.db` under five breakpoints with `--hit-count`, and four came back with other hits. Agents
kept each pass but not its verdict, so the coordinator tested them again, host by host. Only a stop's verdict went back to its agent.

| Option | Why not, or why |
|---|---|
| Sort the restored passes by fleet time | They were numbered in the order in which they arrived, which is another. |
| Send the verdict back in the reply to a report | The hit is on a screen before its verdict is on a second disk. |
| Number a pass in a call of its own, and list it when the agent reports it with that number | Chosen. The coordinator's log still only grows, and other breakpoints take no new step. |

The count is the highest number restored. The 4 s limit on recovery cannot apply to it, since the host that is missing may have
the fifth pass of `--hit-count 5`. So passes wait without limit, each breakpoint's apart, and a breakpoint set since the start does not wait.

The count of passes that were skipped and never listed was only in each agent's memory. It is now in the run folder before it is shown.

An agent of the first release has passes with no verdicts. It asks for them once after the upgrade; if the coordinator's disk is lost
before that, or its log no longer reaches back so far, they are numbered afresh.

## A thread that stayed parked

A thread with several hits goes on once all are released, and the agent counted those releases in memory. The independent checker killed an agent after it had
acknowledged a logpoint's hit, while a stop on the same line still held the thread. The next agent never saw the first hit, so the thread stayed for 17 s and
silenced a leader. Counting releases in shared memory would leave a moment between the count and the acknowledgement. Instead, no hit is acknowledged while its
thread is parked, so the next agent sees them all again, as it does any unfinished hit.

## A stack that was shown and never stored

A stop's stack was read for the disk once. The checker killed an agent between its announcement and that read. The next agent had the thread, so the user saw the whole
stack, and the recording had none. A caller's agent could leave a gap in the same way.

| Option | Result |
|---|---|
| Wait for the agent before the first read | `stack` and `continue` would hang for as long as a dead host keeps the pause. |
| Store only a whole stack, or the best at the pause's end | A coordinator that dies meanwhile loses what was shown. |
| Let the longer stack win | It needs no new field, but could replace a stop's stack with a late capture's. |
| Store the first, and replace it under a revision number | Chosen. Any order of reports from either disk ends with the same stack. |
