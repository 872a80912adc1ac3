# Promises that the fifth release's manual had weakened

A model reviewer compared that manual with an older list of promises, and found dozens of differences. Each was then looked up in this journal and in the manual. None was run again for that.

| Now | Promise | Where |
|---|---|---|
| A known issue | A revoked ticket stays revoked on an old disk | [restore-admits-revoked](bugs/restore-admits-revoked.md) |
| | No service dies of a breakpoint | [library-that-blocks-signals-dies](bugs/library-that-blocks-signals-dies.md), [own-syscall-blocks-trap](bugs/own-syscall-blocks-trap.md) |
| | Clocks differ by at most 15 ms | [cut-host-passes-tolerance](bugs/cut-host-passes-tolerance.md) |
| | Nothing runs in a pause | [service-works-in-pause](bugs/service-works-in-pause.md) |
| | Calls return whole counts | [pause-cuts-transfer-short](bugs/pause-cuts-transfer-short.md) |
| | Sockets' options are put back | [pause-stalls-stream-later](bugs/pause-stalls-stream-later.md) |
| | A condition with no value is refused | [valueless-condition-accepted](bugs/valueless-condition-accepted.md) |
| | Hits keep their order | [waiting-message-is-overtaken](bugs/waiting-message-is-overtaken.md) |
| | A vanished editor's hold ends | [tunnelled-editor-holds-fleet-when-gone](bugs/tunnelled-editor-holds-fleet-when-gone.md) |
| A deliberate trade | Agents restore a lost or damaged database, and counts outlive it | [replicated-log](replicated-log.md), [counts-in-the-log](counts-in-the-log.md) |
| | A snapshot pauses, and has all memory | [snapshot-forks](snapshot-forks.md), [snapshot-pages](snapshot-pages.md) |
| | A listed snapshot is safe, a dead reader loses nothing, and `--times` lists exactly so many | [lost-snapshots](lost-snapshots.md) |
| | Snapshots take 10GB | [snapshot-quota](snapshot-quota.md) |
| | A record waits for 2 s | [stall-refuses-step](bugs/stall-refuses-step.md) |
| | Lag is repaid whenever no stop is set | [repaying-lag](repaying-lag.md) |
| | A lost host leaves in 15 s | [gone-hosts](gone-hosts.md) |
| | One header, and a stack that goes on above a missing process | [links](links.md), [picks](picks.md) |
| | Unsure values are refused, and few sets are | [marked-inference](marked-inference.md), [kept-variables](kept-variables.md) |
| | A read takes 5 s | [starved-reader-drops-caller](bugs/starved-reader-drops-caller.md) |
| | Only users have a limit on breakpoints | [counters-run-out](bugs/counters-run-out.md) |
| | `lull build` keeps a plain build's order | [build-changes-open-order](bugs/build-changes-open-order.md) |
| | SIGKILL follows SIGTERM | [supervisor-death-skips-sigterm](bugs/supervisor-death-skips-sigterm.md) |
| | A full disk loses nothing of a hit | [full-disk-grows-agent](bugs/full-disk-grows-agent.md) |

The two refusals that had left the manual are still made, and tested. Several rows were changes and no weaker, and two were about the steps of one upgrade.

No reason was found here for the rest, so the README now lists them: a member can start unarmed, a false condition that needs a reader can pause the fleet briefly,
a capture can take over 20 ms, and a coordinator's ticket cannot be revoked. Two more are rules for sharing, which the manual gives: an idle hold yields, and whose hits go first.
