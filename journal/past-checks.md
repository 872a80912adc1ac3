# Each promise's result, at the fourth release

Each promise, what checks it, and the latest result. `scripts/test` runs the tests, and `scripts/long` their long forms. A name in `code` is a check of
[the independent checker](../verify/README.md), which was written from this manual alone. The others are Go tests, in
`e2e` unless a package is named.

Unless it names another commit or page, a result is from the checker's last run on many machines, at 45a4960, from before readers.
That run had 21 virtual machines of three or four cores, 60 agents so that grants went through relays, and 31 faults in 14 min 22 s. It broke no check. No fault harmed the services
of the store's leader, so it never failed over. [The journal](checker-runs.md) has its faults, its controls and earlier runs. An **open bug** is a known way to break the promise, and [the journal lists them all](README.md#open).

| Promise | Checked by | Latest result |
|---|---|---|
| No clock goes backward | `backward`; clock: TestReadersSurviveWritersAndHoldersThatStopAndDie | Never, on 20 hosts that read it every millisecond |
| No pause or resume makes a clock jump by over 5 ms | `jumps`; TestStaticGoWaits | Worst 3.6 ms in 11,744 resumes, beyond a 1 ms nap and the wait for a core. **Miss** with that wait, on busy or slow hosts: up to 93 ms [at 8a9f150](past-scale.md#8a9f150-against-the-third-release), and 30 ms [at 1677895](past-performance.md#slow-hosts). **Miss** once without it: [6.2 ms](checker-runs.md#50-hosts-on-one-machine). |
| Clocks differ by at most 15 ms | `skew`; TestSlowHosts; horizon/sim: TestRandomScripts | Worst [14.0 ms at 8a9f150](past-scale.md#8a9f150-against-the-third-release). **Miss** once on 999 hosts, at 6506e16: [20.6 ms](past-scale.md#more-hosts). **Open bugs:** [a host that is cut off as the horizon engages](bugs/cut-host-passes-tolerance.md), and [one that returns after `--unreachable-is-gone`](bugs/unreachable-host-returns-ahead.md). |
| Nothing runs in a pause | `stopped`; TestEveryPostgresProcessIsFrozen | 273 pauses, nothing ran. |
| No process is frozen while its clock runs | `frozen`; fleetsim: TestRandomScripts | No violation under [aimed faults](#on-one-machine) |
| No fleet is held for nobody | `held`; the same test | The same |
| A member starts on the fleet's clock | `joined`; TestFirstServiceAfterARebootHasTheFleetsClock | The same |
| A stop that is kept has all its callers | `kept` | The same |
| No thread stays at a breakpoint while the fleet runs | `released`; TestThreadOfSeveralHitsGoesOnAfterItsAgentIsKilled | None, in 31,742 passes |
| A breakpoint is armed before a member's first request | `armed`; TestNewMembersHitOnTheirFirstRequest | 2,584 of 2,584 |
| Each hit is reported exactly once, and `--mine` fires only for its owner | `hits`; TestHitsEqualTheLinesCounters, TestHundredGoroutinesHitOneLineAtOnce, TestEachUserGetsTheirOwnRequests | 47,313 hits, none missing, repeated or another's. An optimised line is armed only [where that is exact](../docs/inspecting.md#optimised-lines). **Open bug:** [the last hits of a host that loses power](bugs/power-loss-takes-last-hits.md). |
| `--hit-count` counts across the fleet | `hit-count`; TestHitCountsAreFleetWide, TestHitCountsOutliveOneLostDiskAfterAnother | 3,269 hits, for one in 3 of 9,800 to 9,820 passes. **Open bugs:** [over a million waiting passes](bugs/many-waiting-passes-dropped.md), and [the order of those that wait](bugs/waiting-passes-numbered-by-host.md). |
| A hit past the CPU budget is listed, and says why | `unread`; TestHitsPastTheHostsBudgetAreListedOnce | Of 44,474 logpoint hits, 2,301 had no message, and each said why. All those were on the leader's host, at the end, when its line was flooded. |
| Confirmed breakpoints, hits and stacks outlive lost disks | `breakpoints`, `hits-kept`, `recordings`; TestCoordinatorRecovers, TestAgentRecovers, TestOldDisksOfOneMomentCatchUp, TestStackReachesItsAgentLate, TestStackIsRecordedThoughItsAgentRestarts, TestASnapshotOutlivesTheCoordinatorsDisk, TestHitsOfAHostThatLeftOutliveTheDatabase | All kept. Each of 1,624 stacks read the same later. |
| Stacks have true frames in true order, or a labelled gap | `stacks`; TestEachShape, TestStopsUnderLoad | 1,624 stacks of up to 11 processes, none wrong. 1,589 were whole; the rest were captures with gaps. |
| A step stays with its request | `steps`; TestSteps, TestHundredStepsInsideALock | 1,295 of 1,295, 89 of them in a remote caller |
| A paused fleet resumes within 10 s of losing its coordinator | `resume`; TestLostCoordinator | Worst 2.9 s from the fault, as the services saw it. That is 0.3 s more than [the protocol's bound](../docs/protocol.md#failures) from the last grant. |
| The clock returns to full rate once nothing slows it | `full-rate`; TestFloodOfHitsSlowsTheClockWhileItLasts | 1.000 on all 20 hosts |
| lull causes no election | `elections`; TestMainJob, TestLostAgent, TestLostRelay, TestPowerLossMidPause, TestEtcd | None. **Miss** [on two full cores](#on-two-cores), and once [at 1677895](past-performance.md#slow-hosts). |
| lull causes no abort | `aborts`; the same tests | None [at 8a9f150](past-scale.md#8a9f150-against-the-third-release), at 11,000 requests/s. **Misses** at 20,000: [2 at 125d580](past-scale.md#against-the-baseline), and [24 at d185a64](scale.md#overloaded-machines-at-d185a64) on machines that also aborted by themselves. [One missed deadline](checker-runs.md#the-request-that-failed) at 91ddf38 is unexplained. About the control's for a hot line on [busy hosts](past-performance.md#busy-hosts), but a **miss** there with load from outside the fleet. |
| lull causes no lost write | `history`; TestMainJob, TestLostWritesAreFound | 156,580 operations are linearizable |
| No service dies of lull | `survival`; TestNoServiceDiesOfATrap | None did. |
| Processes that start in a pause are paused, with the fleet's clock | `mid-pause`, `stopped`; TestSurgeMidPause | 2,550 of 2,550, 30 at once |
| Caller context is under 64 bytes a call | `context`; weave: TestContextBytesDoNotGrowWithDepth | 49 bytes over HTTP/1.1, and 47 over HTTP/2 and gRPC, at any depth |
| A late `continue` leaves the next stop alone | `late`; TestTwoContinuesEndOneStop | 247 of 247 |
| A revoked ticket stays revoked | `revoked`; TestHostTicketsAreRevoked, TestRevokedTicketsDoNotGetIntoAnEmptyCoordinator, TestACoordinatorWithNoDatabaseAdmitsNoRevokedUser | 38 tries by a host and a user, all refused. |
| Commands work while nothing has failed | `commands`; TestScriptsGetTheirFields | 13,730 commands. 215 were refused around failures, and two steps for another's hold. |
| With no breakpoints, throughput drops by under 5% | Not by the checker | [Met for Fernhill and empty calls](past-performance.md#with-nothing-armed). **Miss** for a program that is only tight code or execs. |
| 600 processes stop well within 100 ms | Not by the checker; `go run ./bench` | [Worst 20 ms at 8a9f150](past-scale.md#8a9f150-against-the-third-release). At 1677895, 35 ms with five hosts 30 ms away, and 82 ms with five 80 ms away. **Open bug:** [a hit on one far host that must reach another](bugs/far-hosts-stop-late.md). |
| Earlier releases' data opens | TestOlderFormatsOpenWhole, TestRollingUpgradeKeepsServicesAndStops, TestUpgradeStrandsNoHitOrTrap | Files that abfdf2d and 1920e80 wrote read as those releases printed them. A running fleet was upgraded from 1920e80 in both orders, with breakpoints armed. `scripts/upgrade` tries that release and 8092e76. |
| A killed reader loses no hit and ends no pause | The faults `kill-readers` and `stop-readers` | [No violation](#on-one-machine) |
| A crashed caller is a labelled gap | TestCrashDuringPause, TestCrashBeforePause | The test suite only |
| An optimised variable is right, or says why it has no value | inspect: TestOptimisedValuesMatchTheUnoptimisedBuild, TestLibraryValuesMatchTheUnoptimisedBuild | [At 8b5f6ae](../docs/variables.md#how-this-is-checked), none wrong in a `lull build`. **Miss:** 14 in plain builds, for which refusals were added. **Open bug:** [a condition that follows a pointer after its last use](bugs/condition-reads-freed-object.md). |
| A false condition never stops the fleet | TestFalseConditionNeverStopsTheFleet | The test suite only. **Miss** for a stop's condition that [needs a reader](../docs/breakpoints.md#the-cpu-budget): its test takes an erased pause, though nobody is shown a stop. |
| Holds and breakpoints expire | TestHoldsAndBreakpointsExpire, TestVanishedPromptLosesItsHold, TestForgottenBreakpointStopsTheFleetOnlyOnce | The test suite only |
| Only holders resume, and strangers get nothing | TestOnlyHoldersResume, TestRolesAndRevocation, TestStrangersGetNothing | The test suite only |
| `lull run` passes on arguments, streams, signals and the exit code | launch: TestEverythingPassesThrough, TestSignalSettingsPassThrough | The test suite only |
| Wrappers, children and containers have the fleet's clock | TestWrapperChildAndReexec, TestContainersAndOtherUsers | The test suite only. **Open bug:** [an exec that sleeps as the agent dies](bugs/sleeping-exec-escapes.md). |
| Streams, locks and other languages' timers outlast a pause | TestFullStreamOutlastsAPause, TestPostgresLockOutlastsAPause, TestRedisKeyOutlastsAPause, TestPythonWaits | The test suite only. **Open bugs:** a closed sender's data [before an accept](bugs/queued-connection-loses-data.md); [some calls and timers](../docs/clock.md#what-still-sees-real-time). |
| Liveness probes pass in a pause, and fail on death | TestProbesPassDuringAPauseAndFailOnDeath, TestProbeWaitsForAPortThatWasTakenBetweenAgents | The test suite only |
| Peers outside the fleet are named before a pause | TestOutsidePeerIsNamedOnceBeforeAPause | The test suite only |

## On one machine

The latest runs are of commit 8a9f150: `verify local --hosts 6 --election 2s --starters 3`, with 47 faults [aimed at moments](../verify/README.md): steps, keeps, announcements and starts. It ran on four cores, so
with an election timeout of 2 s and not 100 ms.

Every check passed but `full-rate`, a **miss**: on four full cores the brake stays on under logpoints, as it does at 8092e76. On eight cores that check passes.

A model tester's own checker judged 16 runs of c739067, with 182 faults. No clock went back, jumped or parted from the rest, nothing ran in a stop, no write was lost, and no frame was out of order. The only elections and aborts followed the killing of a service itself.
**Misses:** 31 of 8,990 passes and three new snapshots were lost, and some counts were off, each by a known issue, with both of its disks, or on a host that a command had named as not reached. [The journal](checker-runs.md#the-last-check-at-c739067) has the counts.

## On two cores

With Fernhill, three agents and the coordinator all pinned to two cores, TestSurgeMidPause had an election in 0 of 39 runs, and TestHundredStepsInsideALock in **1 of 24**.
That one came at about its first `break`, while other work overloaded the rest of the machine. Its cause is not known.
