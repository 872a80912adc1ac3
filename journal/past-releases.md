# What changed in each release, in full

The changelog keeps only what a user must do or gains.

## Fifth release

[The changelog](../CHANGELOG.md) has the steps of this upgrade, and what scripts may notice.

### Added

- A [record](../docs/snapshots.md#record-steps) goes on through colleagues' records, stops, steps and pauses, and holds a far fleet for under half as long.
- Busy captures and logpoints share [one budget](../docs/breakpoints.md#the-fleets-budget) on a large or shared fleet, so they do not hold up others' snapshots. Their hits that were read outlast the unread ones.
- The default `--snapshot-disk` [grows with the disk](../docs/snapshots.md#limits), up to 40GB.
- Steps, stacks and the first breakpoint are [quicker](../docs/performance.md#what-an-engineer-waits-for), most of all on distant hosts. Builds are [prepared ahead](../docs/inspecting.md#symbols) of their first breakpoint.
- `lull mcp` lets [a coding agent](../docs/editors.md#coding-agents) list requests, take snapshots and read them.
- `lull dlv` serves [Delve's API](../docs/editors.md#goland-and-delve), which GoLand speaks. In other editors, goroutines are threads, Pause shows frames, and the console takes the prompt's commands.
- [`lull calls`](../docs/symptoms.md#finished-calls) shows what a picked or tagged request has sent and got back. `lull steps --changes EXPR` finds where a value changed.
- [`break GROUP error`](../docs/breakpoints.md#errors) fires where a handler fails. [`--header`, `--query` and `--baggage`](../docs/breakpoints.md#pick-requests) pick one customer's requests in any service.
- A stop with `--mine` or `--trace` [costs the fleet nothing until its request enters](../docs/protocol.md#stops-that-wait-for-their-request), and `lull catch-up` gains time meanwhile. That request first waits at its entry for as long as stops take to turn on.
- A waiting stop [slows a far or large fleet less](../docs/protocol.md#promises), since hosts that it is not armed on no longer hold the others back as much.
- A snapshot [no longer pauses the fleet](../docs/snapshots.md#with-and-without-a-pause), and works while other hosts are silent or a colleague steps. One that is lost to a fault does not use up its breakpoint.
- `lull requests --older 2s` lists [stuck requests](../docs/symptoms.md#requests-in-flight), the line at which each waits, and deadlocks, with no pause.
- `lull snapshot --request ID` or `--group G` takes a snapshot with no breakpoint, and `continue --keep` keeps a pause by hand.
- [The web page](../docs/web-page.md) is a debugger: click a line to set a snapshot, capture or logpoint, browse goroutines and globals, search all hits, and follow a colleague's steps. `--tls-cert` gives it your own certificate.
- `goroutines` takes `'*'`, needs no pause, and shows requests and waits. Generated stubs and gRPC interceptors are folded. `status` says how a service crashed.
- `lull invite --role snapshot` makes a user who may capture, log and take snapshots, but not hold the fleet.
- [Three coordinators](../docs/operating.md#three-coordinators) outlive the loss of any one machine, with no step by anyone, and a replacement takes its place. `lull backup` works while the fleet runs.
- Stacks, `--mine` and steps [cross](../docs/links.md) NATS, Kafka, hashicorp/raft, etcd's log, fasthttp, fiber, and services in any language that propagate traces.
- A pool's worker leads to the request that [handed over its job](../docs/links.md#cross-a-channel), with no context. `lull tree` names the database and the query that a goroutine waits for.
- A snapshot can be read as soon as its processes have forked. It leaves out garbage, and a process that is too large fills its host's `--snapshot-memory`, where it kept 16 MiB.
- Snapshots [queue fairly](../docs/snapshots.md#when-many-ask-at-once) under overload, in place of being cut short, and no longer put the brake on the fleet's clock.
- Lag of over 30 s is [repaid by itself](../docs/protocol.md#repaying-lag), and with `--step-wall-clock` 15 minutes take under an hour. `status`, `doctor` and the page warn from a minute of lag.
- [Kubernetes](../docs/kubernetes.md): a Helm chart, enrolment by a label with no edit to any manifest, and `lull login --kubernetes`. Probes, deletions, rollouts and drains wait out a pause.
- `lull coordinator --gone-check PROGRAM` [asks your platform](../docs/operating.md#ask-the-platform) whether a silent host has ended. The host then leaves by itself, and a pause outlasts it.
- A stop whose pause a lost host or coordinator ends is first [kept as a snapshot](../docs/operating.md#lost-hosts).
- `lull status` [names whose work](../docs/sharing.md#see-who-slows-the-fleet) has cost the fleet time. Captures and logpoints no longer slow the clock on a host with room.
- A hot capture or logpoint takes [under half the CPU](../docs/performance.md#busy-hosts) on a busy host. A logpoint on a request's fan-out [keeps its messages](../docs/breakpoints.md#the-cpu-budget).
- While others wait, a stop that its user [leaves idle](../docs/sharing.md#holds) for two minutes becomes a snapshot. A script that must hold the fleet for longer uses `lull pause --for`. [Editors](../docs/editors.md#on-a-shared-fleet) say what a stop costs, and offer snapshots.
- A pass that cannot be judged is [listed as undecided](../docs/breakpoints.md#undecided-passes), with its id, time, reason and any copy. A flood of such passes is one entry that counts them.

### Fixed

- A Go command is no longer 2 s late on a host that was cut off long before.
- The default build no longer drops an inlined call's store that the next line overwrites, which made a variable show its earlier value.
- Clocks stay within 15 ms if a host is cut off, or its agent is away, while stops are being turned on or off. [Far fleets have a wider bound](../docs/protocol.md#failures), which is half of what it was.
- A pause no longer grows the buffers of streams between members, which made later writes wait longer.
- A pipe that a Go service closes ends at once, even while a command that it started waits for the agent.
- A process that may have fetched its work, with its own calls or through C, is no longer shown as [a plain root](../docs/caller-context.md#gaps).
- A pause no longer loses a closed sender's last data when its receiver has no room. The pause ends first, and its stop is kept.
- A step out of a goroutine ends after its starter's wait, even if the starter had yet to reach that. A step's end and a stack's first frame say when their line is inferred. In generic code, what a literal captures has its true type in the default build.
- On busy cores, a step out of a goroutine no longer overshoots the goroutine that waits for it. `break` outlasts an agent that dies as it is asked.
- Hit counts are exact through lost disks and hosts, and passes that waited are numbered by their times. A count no longer keeps a dead host in the fleet, and the coordinator's work no longer grows with the hosts that have left.
- `lull doctor` and `lull break` no longer call a member behind a Service's address, or a sidecar, an outsider. `doctor` needs no `/tmp`.
- A snapshot or a stop whose condition needs a reader no longer pauses the fleet at each pass. A condition on `ctx.Err()` sees an abandoned call. A breakpoint waits for a stripped launcher to exec its service.
- Hits that the coordinator has yet to get are listed even if their agent's disk is lost.
- The systemd units restart a daemon however often it ends.
- A process that gets its work over a connection that it dialled, or that accepts without package `net`, is no longer shown as a stack's root.
- `step --remote` names the servers without hooks that it passed over.
- A program whose exec outlived its agent turns stops off until it is restarted, where it noticed them. Alarms and timerfds stay on fleet time after a failed exec.
- A step or a record outlasts a daemon's stall as a pause does, and `until` outlasts the restart of its own agent.
- A hold that runs out clears all of its user's stopping breakpoints, so someone who has left holds the fleet only once.
- A step no longer uses up another user's `--times`, `--snapshot` or `--record`. A hit that gave way to it has `let_go`, and a later pass takes its place, so scripts that count hits should leave those out.
- `lull dap` works with editors that name files by URI.
- `--unreachable-is-gone` drops a host whose address was reused, or that was destroyed while the coordinator was down. `lull break` waits 1 s for a silent host, not 20 s.
- A hit whose condition may have read freed memory [says so](../docs/expressions.md#conditions), and such misses are counted.
- A breakpoint on code that the program has patched is refused. It killed the service before.
- A capture outlives a process that ends before its agent comes. A late agent reads a process's 16 copies, and a flood leaves a quiet breakpoint its copy.
- `--trace` fires in a pool's worker. `--mine` and `--trace` count the passes whose request they cannot find.
- A value, line or condition that lull has [inferred from optimised code](../docs/variables.md#inferred-values) says so, in text, JSON, editors and the page.
- Expressions know cgo's names, such as `C.int(n)`, `C.FAST` and `C.GoString(p)`.
- Variables are read under `GOEXPERIMENT=nodwarf5`, Orchestrion works as a second `-toolexec`, and `-trimpath` works with cgo. A call in a `synctest` bubble reads its clock.
- A pointer is no longer called freed because of collections before its declaration. A condition no longer reads a dropped store through a global pointer.
- A snapshot or a kept stop has the strings, errors and slices that `set` made. They read as "not captured" before.
- `lull restart` goes on to a group's next member when a wrapper script leaves out a program, and does not wait for blocked output.

## Fourth release (b451e66)

Restart the daemons, and rebuild and restart your services. This release fixes many cases of lost hits, wrong values and pauses that a service could notice.
`print` also calls your program's methods, steps stay in your own code, and Go 1.28 works. [The journal](README.md#bugs) lists each bug, with any part of it that is left, and those that are still open.

### Upgrading from the third release (8092e76)

1. Let hosts reach each other's agent port over TCP as well as UDP. A service that starts while the coordinator is away asks its peers for the breakpoints.
2. Leave room for a copy of the audit log, up to 384 MiB, on the two oldest hosts, and for [a copy of the snapshots](../docs/operating.md#what-lull-keeps) on one. Check that `--snapshot-disk` is as high as you want it: a lower one now drops snapshots at the start.
3. Stop any `lull agent --fleet` first, while the old coordinator runs, or hit counts lose that host's last passes. Restart the coordinator, its readers, and then every agent, each with the user and the home that it had. End an old agent with SIGKILL, while the fleet is not paused:
   `systemctl kill -s KILL lull-agent` once the new lull is installed, or `kill -KILL` for `lull agent` and its child. Any gentler end disarms its services and lets their commands run on real time until the next agent is up.
   Services keep running, except those of `lull agent --fleet` or `lull up`, which end with it: stop those as usual, not with SIGKILL. Stops are off, and `lull hits` and `lull snapshots` fail,
   until every host has joined with protocol 6 or you `lull forget` it. Then upgrade users' machines. Stored hits, snapshots and saved files open as they are.
4. Rebuild services with this `lull build`, and restart them. Until then they pause and take breakpoints as plain builds do, so their stacks may end at their own process, and `--mine` and `--trace` are not armed in them. `lull doctor` names them.
   Restart other programs too, for the fixes that work inside a process. `lull build` now keeps a cache in the user's cache folder, under `lull-build`.
5. If a service reads real time on purpose through `syscall` or `x/sys/unix`, [use `unix.RawSyscallNoError`](../docs/clock.md#waits-and-timers). The other calls now give fleet time.
6. In a fleet file's one-line `command`, a backslash in double quotes now stays, as in a shell. Remove any that you wrote to be dropped.
7. Change scripts that take a host away. If its agent and services are killed and its machine lives, it no longer leaves by itself: run `lull forget`, or start its agent.
   Clear breakpoints before you remove an agent for good, since one that stops now leaves its services armed.

### Going back

1. Clear all breakpoints first. An older agent may not understand this release's hits, and each pass then waits half a second.
2. Afterwards, rebuild services with the older `lull build`, and restart them. On 8092e76, `lull audit --last N` shows only the newest of the entries that this release wrote.
   No older release opens this release's snapshots or saved files. 8092e76 also cannot read all of a hit of this release's builds: it shows some variables as optimised away, and some callers as untraced. Read those before you go back.
3. For 1920e80 or earlier you need the databases that you copied [before leaving it](#upgrading-from-the-second-release). If anyone was revoked since, remove `identity.pem` first, and invite
   every user and host again. Otherwise a ticket that a later release issued may work again, though it was revoked.

### Fixed

**Hits and breakpoints**

- No pass is missed while an agent restarts, or in `lull condition`. A member that starts on a cut-off host gets new breakpoints from its peers. A stop outlasts its agent's restart, whatever its condition or count,
  and a conditional hit outlasts its process.
- Passes that waited for a restarting coordinator are counted in their order, up to 200 a host.
- Hit counts [stay exact](../docs/breakpoints.md#hit-counts) through a reboot, a host's restart while the coordinator is down, a full disk or a lost database. A count that waits for a host names it, and holds the fleet once, not at each pass.
- `--mine` and `--trace` no longer list other people's passes when they cannot be copied, even in a group commit's leader. The breakpoint tells of passes that dropped their context. `--mine` fires in a pool's worker that has the request's context in a variable.
- A flood, a slow logpoint, a slow link or a `--record` no longer costs other breakpoints their hits. A quiet breakpoint is read, and narrowing a hot one works at once.
- A process's logpoint hits are listed in the order of its passes, also on a busy host.
- A condition loses no hit to a map whose keys are structs, floats or most interfaces, to a key such as `a+"/"+b`, or to `Contains` of over 1 MiB.
- Only the rate of its passes suspends a condition. A stop whose condition no reader can test is captured. A hit that is read late has the time at which it happened.

**Stored data and tickets**

- A stop, its stack and its binaries are on a disk before they are shown. Short-lived callers, builds of hosts that have left, and plain builds' captures and snapshots stay readable.
- After a lost or old database, no breakpoint replaces another, no needed binary is pruned, and prompts and `hits --follow` show late hits.
- Snapshots, and the hits, counts and skipped passes of hosts that have left, outlive the coordinator's disk. A host that leaves hands over its waiting passes first.
- `lull snapshots` lists what there is and fails, as `hits` does, while a host has not called since the coordinator started.
- After a lost database, earlier tickets, `hits` and `snapshots` wait for the hosts from before. If none will return, run `lull forget earlier-hosts`. `clear` names hosts that have not called since a restart.
- The hosts restore a lost database also if `identity.pem` is put back only after a first start, or had once been replaced. If the new key's fleet is in use by then, they are refused and keep what they have.
- After a lost key, `lull snapshots` fails while hosts have snapshots that only it can read. `lull forget earlier-key` deletes those backups.
- A host that joins first after a lost database takes no earlier host's place. Stacks outlive the hosts that kept their binaries, and counts the last hosts to leave.
- A host stays in the fleet until the coordinator has read the backups that it lacks, and a discarded snapshot does not come back with them.
- Hits that are lost with an agent's disk, before the coordinator has them, count as skipped.
- The audit log survives a damaged file or a lost disk. `audit --last N` gives all N, and a refused `set` is not listed as made.
- A revocation after a restore ends every earlier ticket, with its breakpoints and holds. A revoked reader is dismissed.
- A snapshot has shared memory and protected pages, never shows zeros that it has not proven, and survives a loss of power. A keep that fails evicts nothing,
  an interrupted `save` leaves no memory on the disk, and a stop that was kept for an expired hold can be saved and opened.
- A damaged meta page of a database is mended or reported. A damaged list of tables no longer passes for a new database. Holds end on a stalled disk, and a full one no longer makes an agent grow.

**Values and stacks**

- Variables are right, or say why they have no value, in struct arguments with padding, function literals, loops and preempted goroutines, and after an early return or a recovered panic.
  A breakpoint sees the stores of the lines above it, and none of those below. A line in an inlined iterator, a literal or generic code misses no hit to a copy that was optimised away.
  Nor does a small function whose caller has left no code, that was passed as a value, or that only returns an iterator.
  A breakpoint on a statement of several lines stops before its operands run.
- `set` changes what the program goes on to use, or is refused. A read never answers with a later stop's value. A stored hit no longer calls live pointers freed.
- In a `lull build`, a condition follows a pointer into a stack that has grown. One that names a global says so if the optimiser has dropped a store to it. A generic call runs the instance that Go infers. Errors, contexts and times show what their own methods say.
- A plain build's source is marked as unchecked.
- In generic code, variables are followed as in other code, a line misses no type argument's hits, and more results of a step and captured variables have their true types.
- A caller is `crashed`, `returned` or `untraced` only on proof, and a stored stop has the callers that were running. Keeping a stop never replaces frames that it has shown with a gap. `break` takes names as lull shows them, such as `(*Set[...]).Add`.
- A reader that has to wait for a core no longer gives up on a small read.

**Steps and holds**

- Any `pause` ends a step, and returns only once nothing runs. Someone's capture, a new breakpoint or a new member no longer fails a step, and a record no longer takes a colleague's stop.
- Steps return to the remote caller from a library's handler and from behind `http.TimeoutHandler`. `until` stops in a pool's worker, even behind busy ones with a framework's contexts, and `next` in the next turn of `for { select }`.
  `next` stops at each statement that a breakpoint would, and `step --remote` ends in the handler, past interceptors and proxies.
- Each prompt or editor has its own share of a hold, so closing one leaves the others' alone. One that crashes or leaves the network loses its hold within 10 s, and its stop is kept.
  A record ends with its user. A stall of the coordinator no longer ends prompts.
- `until` outlasts an agent's restart as it begins. A step into a literal of one line ends before its work, and one out of a callback does not show the library's result.
- A late call of one step does not end the next. A failed step or a plain `pause` keeps an extended hold, and `continue --force --stop N` never ends a later stop.

**Clocks and hosts**

- Clocks stay within the tolerance when agents stall while the horizon engages or lifts. Only a host with next to no CPU to spare halves the clock's rate,
  and a first breakpoint does not slow it for hosts that have a core to spare.
- No process stays frozen while its clock runs, if the coordinator or a reader stalls in a step. A host that cannot call the coordinator, or is not yet upgraded, no longer holds the fleet.
- A host that still serves is not dropped because it refuses connections. A restarted coordinator never guesses the clock, and a host that moves does not bring its old fleet along.
- `lull catch-up` waits for a silent host, outlives a restart of the coordinator, and no longer makes idle Go timers late.

**Inside a service**

- `lull build` keeps the plain build's order of initialisation, loop variables and `-extldflags`, and keeps no garbage alive. Its constants and sums are those of the text that it compiled, with `-overlay` and `replace` too.
- A Go service runs on while a command that it starts waits for the agent, and that command keeps no closed port or lock in use. Forks of Go programs are frozen.
  An exec whose agent is gone for good goes ahead on real time after 10 s.
- A pause loses a closed sender's data in [fewer cases](../docs/clock.md#tcp), leaves core dumps whole, and does not fail a Go program's timed `epoll_wait`, `semtimedop` and the like. Blocked calls outlast the agent's death, and services stay frozen through it.
- A timerfd outlives an exec, and gives no tick twice, within [some limits](../docs/clock.md#what-still-sees-real-time). A cancelled thread runs its destructors. A probe keeps its answer through an agent's restart, and when another prober gives up.
- A program from `lull build` no longer crashes now and then as it sets its first alarm or timer, and an alarm that it inherits counts fleet time.
- An alarm outlives an exec of a Go program, `semtimedop` honours `IPC_NOWAIT`, and `lull run` passes on an ignored SIGPROF, SIGSYS or fault signal.
- A breakpoint no longer kills a program that takes over SIGTRAP through the C library or its own assembly, or drops its code with `madvise`. Nor does `PR_SET_TSC`.
- A static C program no longer crashes if a `switch` jumps to just before a wait.

**Commands, editors and the page**

- A `..` in a fleet file follows symbolic links: from a linked folder it leads to the parent of the target. `lull revoke` ends the user's `lull wait`.
- `lull up`, `restart` and `agent --fleet` give every service and worker SIGTERM, and then 5 s of fleet time. `restart` leaves no old copy, not even a daemon that is not dumpable, fails if it cannot end one, and returns once the new process is armed.
  It also works after the `--logs` folder or lull's own file is removed. `lull up` keeps other fleets' tickets, takes sizes of gigabytes, and restarts a dead coordinator though its output is blocked.
- `lull status` says that stops are off while the fleet engages. A command waits while a hung reader is replaced. A service stays frozen while its agent is restarted in a pause, for which the systemd unit has `KillMode=process`.
- At the prompt, `continue` skips no stop or snapshot, and fails once its last breakpoint is gone. A stop that was let go from the queue is mentioned to its owner.
- An editor's breakpoints stay on their statements through an edit. Copy Value and long pages are whole, and Step Over and Step Out go by frames in a record.
- An editor opens the right file for services that were built in one folder. Two views of one file each keep their breakpoints. Shadowed variables and a call's several results open to any depth, there and in the page.
- `hits --json` closes a list that fails part way, and gives the reason in `incomplete`. `stepout` works in a record at the prompt. An option whose value no fleet would take, such as `--hit-count x`, exits with 2.
- The page no longer shows old or partial state as current, or a call that a request only started as its own.
- No contents of a service's memory, and no expression or saved file, can make a daemon spin or grow without limit. A million goroutines are listed and kept.
  The daemons start under `ulimit -v`, and the packaged reader is restarted if it hangs.

### Now refused

| What | Do this |
|---|---|
| A variable that was shown as `(unsure)`. In a plain build whose source is not on its host, only a function's arguments at its start are shown, and a global needs its package. | Build with `lull build`, or put the source on the host. Write `main.limit`. |
| `set` of [what the code may still have in hand](../docs/variables.md#setting-a-variable): a value that it has just stored, read, compared, copied or worked out another from, or an interface whose calls may be tied to one type | Step past the next call, or build with `lull build --debug-main`. |
| A condition on a variable around an inlined range-over-func body, if that is optimised away. It used to count each pass as a fault. | Use `--debug-main`. |
| A breakpoint on or in a small function, some of whose calls were folded away | Break at the call that the error names, or use `--debug-main`. |
| Comparing, converting or asserting a type that does not implement the interface; `x.Name` where a method hides an embedded field | Go refuses these too. Write `x.Embedded.Name`. |
| A type that generic code declares, when no variable has it; in a plain build, some generic calls with untyped constants | Use a variable of that type; give the constant a type, as in `int64(5)`. |
| `until` or `step --remote` while a host that the request may be on does not answer. It used to let the request go. | Bring that agent back, and stop again. |
| A live read that overlaps a resume or a step | Ask again, with `--hit` for the old stop. |
| Over 1,024 breakpoints with `--hit-count`, `--times`, `--snapshot` or `--record` in a fleet | Clear some. |
| After a restart of the coordinator, users other than its own `admin`, until a host that it knows has called | Start an agent, or `lull forget` the hosts. |
| Starting a service on a host that has neither the fleet's clock nor enough others to ask. It used to start on real time after 10 s. | Start the coordinator, or forget the missing host. `lull run` [says what it waits for](../docs/operating.md#while-the-coordinator-is-away). |
| Starting an agent as another user, or in a moved home, while that home's services run | Start it as before, or end the services. |
| Reading someone else's stop that was kept only because their hold ran out or their prompt vanished | Its owner can `save` it. To share a stop, use `continue --keep`. |
| In a fleet file, a bad probe, or two at one port; `restart` in a pause under `agent --fleet` | Mend the line that is named; continue first. |
| An editor's breakpoints in an edited file that the adapter cannot read; a page of over 1,048,576 variables | Run `lull dap` on the editor's machine; ask for less. |
| `break --if ''`, `lull --bogus`, and help for a command that does not exist, with exit code 2 | Leave an empty `--if` out. |

### Changed, where a script may notice

- Stacks have [three new gaps](../docs/caller-context.md#gaps). `unknown`, for a caller that no host reports or has seen end, used to be `crashed`. `not-read`, for a reading that failed, used to be `untraced` or `unreachable`.
  `too-late`, for a caller that went on before a capture reached it, used to be `returned`.
- In `tree --json`, a call that nothing serves just then has the gap `unserved`, and a worker is a node below its handler.
- A WebSocket's messages and a group commit's jobs end in the gap `untraced`. On a hijacked connection `--trace` does not fire, and `--mine` only for the upgrade request's own tag.
- `lull hits` lists what it has and then exits with 1 while some may be missing: a host has yet to send its hits to a restarted coordinator, or no disk takes them.
- Until every host has called a restarted coordinator, new breakpoints get ids of eight digits. Use the id that `break` prints.
- A command whose output cannot be written exits with 1. `restart` fails if the new process has not joined in 30 s, or a wrapper script has not started its program by then.
- JSON has new fields: `storing` in a hit until its stop is on a disk, `unreached` from `break`, `address` in a stack, and `stopping` and `sets` in the fleet's state.
  The audit log has new entries, such as `breakpoint removed` and `set not confirmed`.
- With `--mine` or `--trace`, a pass that cannot be copied is counted as skipped, and not listed, unless it is in a handler that has no other request's context.
- `until` and `step --remote` fail with "it lost its request", in place of "the request ended before it reached".
- `step` and `--record --into` stay in the program's own code. Use `step --libraries`, or the attach option `stepIntoLibraries`, to enter a library.
- An error of your own type prints its message. Its fields are `print err.Field`, or `print 'err.(data)'`.
- `print` shows a request of ordinary size whole, so `children` in its JSON may have children. `--depth N` limits that.
- Frames and types are named by their package's real name, such as `clientv3`. `function` no longer has `%2e` for a dot.
- A few more optimised lines move to a neighbour. Read `line` from the reply.
- A service that starts in a pause passes its probes, a readiness probe included.
- One client's short `pause --for` no longer shortens the hold of its user's other client.
- Ending `lull up` disables everyone's stopping breakpoints if the fleet stops meanwhile.
- An agent whose ticket has a name that resolves to loopback, as on Debian, listens on every interface.

### What the fixes cost

Few of these were measured. The figures in [performance](past-performance.md) and [scale](past-scale.md) are from before most of them.

| | Cost |
|---|---|
| A stop | Is shown after one or two syncs of the coordinator's disk, or after 1 s with a note. |
| A host that is away | Keeps stops off after a restart of the coordinator, and no binary is pruned meanwhile. If no host with services answers, services on hosts with no clock wait for it too. |
| A Go command that a service starts | Waits for a poll of the other hosts while the coordinator is away: up to 2 s if one is silent. With no agent, the first waits 5 s. A new build's first start stands the fleet's clock for up to 4 s, once for each host and breakpoint. |
| A large `--capture-size` | Holds its thread for 32 ms of fleet time at most, in place of 200. One that takes over 10 ms slows the clock for about a second, or is cut short. |
| The first breakpoint | Takes longer, since a build's symbols are loaded at its first use. A fleet that nobody debugs pays nothing for them. |
| The last stopping breakpoint | The horizon takes a few seconds to lift after it is cleared. |
| `until` | Holds the clock to check [passes by workers](../docs/stepping.md#following-a-request), so a line that many kinds of job keep busy slows it. |
| Holds | A colleague's `pause` ends any step, and so does revoking a reader. A break of 7 s in the network ends an editor's session. A crashed client's hold lasts up to 1.5 s longer. |
| Hits that wait | Past 128 MB on a host, those that wait for a disk or to be counted are listed without stacks. After a slow logpoint's time-out, order holds only within each breakpoint. |
| A service | Up to 512 KB more in `/dev/shm`; 2 MiB of address space for each command that is starting; three more system calls for a Go program's own timed `epoll_wait` |
| Disks and processes | The coordinator keeps plain builds' source, in `sources`. Snapshots that are being stored may take a quarter more than `--snapshot-disk`. Each agent has two more small processes, `lull standby` and `lull freezer`. |

### Added

- `print`, conditions and logpoints [call any function or method](../docs/expressions.md) that the binary has, on a copy. `print retry.attempts` reads what a function value has captured.
- A step that leaves a function shows its results (`returned` in JSON).
- `lull build` keeps the variables of generic functions, literals and loops, and exported methods. A small HTTP server grows by a fifth.
- Go 1.28. `lull status` and `lull doctor` name a library that the hooks did not fit.
- `status` lists [jobs](../docs/sharing.md#jobs). `break`, `condition`, `enable`, `disable` and `clear` name the hosts or members that they have not reached.
- The [independent checker](../verify/README.md) aims faults at steps, keeps, announcements and starts.
- `--mine`, `--trace` and stacks work behind `http.TimeoutHandler`, and with gin's contexts. Tags are encrypted on the wire.

## Third release

### Upgrading from the second release

1. If you may go back, copy `coordinator.db` and each `agent.db`. Each daemon converts its file to format 3 as it starts, and older releases
   refuse the result. That needs room for 1.5 times the file, and about 30 s for a million hits. Formats 1 and 2 open whole.
2. Let agents catch up first: passes of a `--hit-count` that still wait for their verdict are listed as hits, with a note.
   If a service was started by the first release, clear all breakpoints too.
3. Restart the coordinator, and then every agent. Services keep running, and stops are off until all speak protocol 5. From here on, releases with the
   same protocol may be mixed. The coordinator now starts a [reader](../docs/operating.md#readers), which must reach every agent; give its machine the memory
   that hosts needed for symbols. Then upgrade users' machines.
4. Rebuild services with this `lull build`, and restart them. Until its restart a service still pauses, but takes no breakpoints, and its unread hits are
   listed without stacks. Until its rebuild its stacks end at its own process. `lull status` names both kinds. Standing breakpoints arm again by themselves.
5. Give `CAP_DAC_OVERRIDE` to an agent that serves other users without being full root. Set `RemoveIPC=no` in logind.conf for one that runs as a login user.
6. Leave room for [snapshots](../docs/snapshots.md#limits). A hold that runs out is kept as one, so the coordinator's home may hold up to 10 GB of services' memory for a day
   (`--snapshot-disk`, `--snapshot-life`). An agent uses up to 256 MB more while it takes one (`--snapshot-memory`).

### Now refused

| What | Do this |
|---|---|
| An expression that Go would not compile; `m[64:]` on a map | Convert the operands; use `--start 64`. |
| A condition on an `(unsure)` variable; a name whose package is ambiguous, with no source at hand | Build with `lull build`, or write `"import/path".Name`. |
| An optimised line or a small inlined function that has no exact place. It used to be armed with a warning. | Use the line that the error offers, or `lull build --debug-main`. |
| In a plain build with no source on its host: a breakpoint on `for CONDITION {`; a package's constant, or a global that the function does not use, by its bare name in a condition or `set` | Break in the body, and write `main.limit`; or use `lull build`. |
| With the group `'*'`, a full path that fits several services equally well | Name the group, or give the module's path. |
| A breakpoint in Go code that is linked into a C program, in library code that runs during a fork, or in the FIPS module while `fips140` is on | Break in a caller; run without `fips140`; build a Go program. |
| A breakpoint in a member for which `/dev/shm` has no 400 KB left, or whose seccomp filter forbids the stub's calls; `lull run` under a filter that forbids executable or shared mappings | Make room, or [allow the calls](../docs/adopting.md#sandboxes). |
| `set` of a pointer into a stack, a byte of a string, a part of what an interface holds, or a variable that the code has folded, shares or has bounds-checked | Step on, or build with `--debug-main`. |
| `set` in someone else's stop | Ask its owner to continue, or an administrator. |
| Negative numbers and durations; 0 for `--for`, `--hold-limit`, `--last`, `--count`, `--stop`, `--goroutine` or `--times`; a `--tightest-timeout` under 14ms; an empty `--hit`, `--process`, `--group`, `--log`, `--hit-count`, `--label`, `--user` or `--fleet`; an address that is not HOST:PORT | Leave the option out to get its default. |
| The fields of a channel, such as `ch.buf` | `print ch` shows what it holds. |
| Starting an agent in another PID or time namespace than its running services | Start it in the old ones, or end the services. |
| `--goroutine` without `--process` | Give both. |
| `invite` of a name that differs from another's only in capitals; `revoke` of what looks like a mistyped name | `revoke` now ends `Eve` and `eve` alike, so give one of two such users a new name. |
| An `identity.pem` that is damaged, or has other text after its blocks | Restore it, or remove the text. |

### Changed, where a script may notice

- A missing map key gives the zero value, so `m[k] == 0` is true for it.
- A string in a logpoint's message has no quotes unless it needs an escape. Write `"{sku}"` to keep them.
- Errors, contexts, times, durations and text in `[]byte` have a new `value` text. Read the raw field, as in `print err.(data).msg`, or use `%d`.
- In a recording, `stack --locals --json` does not nest `children`. Use `locals --hit ID` or `print EXPR --hit ID`.
- A pointer that its function is done with says `no longer in use`, unless lull can prove that it is still good. `lull build` supplies the proof.
- A breakpoint on a `case` with a value, or on `switch {`, moves to the case's first line. Read `line` from the reply.
- After a redeploy that changed a breakpoint's statement, it does not bind. `lull breakpoints` names those members; set it again.
- `break` on a group with no Go program yet is accepted as `pending`, with a warning.
- A condition that needs a reader is suspended on a host past 100 passes a second, or 5 for a stop. Add a term that the process can test, or `--mine`.
- A `--hit-count` waits, and says so, if a host that has a share of it is away when the next hit is near. `lull forget HOST` ends the wait.
- `--mine` does not fire in a goroutine that has dropped its request's context, nor in services that it calls. Pass it the context.
- While a small host is [crowded](../docs/protocol.md#crowded-hosts), the fleet's clock runs at half rate under a stopping breakpoint, and at a quarter under a hot capture or logpoint.
- There is a new kind of hit, `snapshot`, and a new gap, `not-kept`.
- `step` follows a `go` statement; use `next` to pass over one. A step that waits for anything but a sleep or a timer fails after 5.5 s of fleet time; `--wait 1m` gives the old limit.
- A host with no services does not start its first while neither the coordinator nor any other host answers.
- A step that fails leaves the fleet stopped, if it can. `lull continue` resumes it.
- `runtime.Breakpoint()` is captured under breakpoint 0, and the service lives. `lull break GROUP runtime.Breakpoint` stops there.
- A handler behind a proxy without hooks sees the `Lull` header, since the proxy may have signed it. An HTTP/1.1 call over `net.Pipe` carries none.
- `lull build` keeps the symbols despite `-ldflags='-s -w'`; run `strip` on a copy that must be small. It embeds the source of constants and plain getters.
  Delve finds fewer variables in its binaries; use `--debug-main` for Delve.
- In a C program, the time that `syscall()` gives is fleet time. For real time, make the call without the C library.
- If an agent's files in `/dev/shm` were removed and it restarts, stops are off until the services that `lull status` names are restarted.

### Added

- [Snapshots](../docs/snapshots.md): `break --snapshot` and `--record`, `continue --keep`, `steps`, `save` and `open`, and stepping back in editors.
- `step --remote [GROUP]` and `until GROUP LOCATION` [follow a request](../docs/stepping.md#following-a-request) into other services.
- Hits carry their request's [trace id](../docs/caller-context.md#trace-ids), and `--trace` selects by it. `--mine` also reads the cookie or baggage entry `lull-tag`.
- `lull disable`, `enable` and `condition` change a breakpoint under its number. `break GROUP handler-panic` stops at a panic that a server recovers.
- `lull restart`, and the prompt's `display`, `funcs`, `vars`, `types`, and `goroutines -with`.
- A host [leaves the fleet by itself](../docs/protocol.md#hosts-that-are-gone) if its processes have all died, or if it had none and cannot be reached. See also `--unreachable-is-gone`.
- A [capture](../docs/breakpoints.md#captures) holds whatever its frames reach, up to `--capture-size`, and `print EXPR --hit ID` evaluates any expression over it.
- [Expressions](../docs/expressions.md) have Go's types and results, with constants, plain getters, `errors.Is` and the `strings` tests. Nearly every condition, and
  every unmet hit count, stays in the process. A condition's owner is told if it cannot be evaluated.
- `lull build` keeps [the variables of your own functions](../docs/variables.md) readable. Errors, contexts, times, URLs, atomics and channels read as their contents.
- Breakpoints in plugins, in files named by `//line`, and in a dependency's path with no version.
- `break --times N`, `stack --wait`, `hits --breakpoint ID`, `print %x EXPR`, `lull reader` and `coordinator --no-reader`.
- `lull build` works with Go 1.25, grpc-go from 1.56, `-tags nethttpomithttp2` and another `-toolexec`.

### Fixed

- Hosts load no symbols and render no variables, and one governor rations captures by measured cost. A stack waits only for its own hosts.
- A breakpoint counts its statement exactly, and follows it into a new build. Source that is not the build's is marked.
- A stack marks every frame that only started a goroutine (`tie` and `unproven` in JSON). Nested goroutines, and the opener of an unread stream, are in it.
- `set` does what the Go statement would, write barrier included. Generic pointers, unfinished declarations and durations are shown truly, and a large value costs only what is shown.
- A small `ulimit -f` does not kill a Go program, and valgrind runs. Execs by number, and those of `ld.so PROGRAM`, are followed. A timerfd fires after its owner has closed it.
- Steps reach handlers through client libraries, go through recovered panics, `Goexit`, C and assembly, and end when their user is revoked or an administrator forces a `continue`.
- Services survive breakpoints if they block or handle SIGTRAP, or have small signal stacks. lull makes no system call that a seccomp filter forbids.
- With hooks, a goroutine does not keep its request's context alive, a dumped request has no token, and an outgoing call replaces a stored token.
- Processes that are not dumpable are paused, and position-independent builds with no cgo join. Forks keep their TCP connections.
- Pauses do not show through a vDSO that a program finds by itself, `ntp_gettime`, `times`, `sysinfo`, or Go's mutex and block profiles. They do not cut blocking
  transfers short, or fail io_uring waits. A host whose agent was stopped in a pause goes on from where its clock stood.
- A full disk or `/dev/shm` loses no hit and restarts no daemon. A damaged database is set aside and restored. `lull status` names the file.
- `lull hits` streams, and a hot breakpoint evicts only its owner's hits.
- Machines from one disk image become separate hosts, and a host with an empty disk keeps its name. An agent can restart in a new mount namespace, or with no name server.
- Editors show a panic's message, and every map row has its own name.

## Second release

### Upgrading from the first release

1. If you may go back, copy `coordinator.db` and each `agent.db`. Files of format 1 open as they are, with their stacks, and become
   format 2, which the first release refuses.
2. Restart the coordinator and every agent with this version, in any order. Services keep running.
3. Then upgrade users' machines: this lull cannot call an older coordinator. Older clients and browsers still work.
4. Rebuild services with this `lull build`. Until then, on a host with no source, their optimised variables are marked `(unsure)`,
   and `set` refuses them.
5. On kernels with `proc_mem.force_override` at `ptrace` or `never`, restart services that ran under the first release.
6. If you have ever run `lull revoke`, back up `identity.pem` again.
7. Give an agent that runs in a container `CAP_SYS_PTRACE`. Without it, `lull doctor` and the warning before a pause cannot list connections, and say so.

### Added

- `lull revoke --host` ends hosts' tickets, those made by the first release too. `lull invite --host --label L` makes ones that are revoked apart.
- `lull continue --stop N` ends only that stop, for scripts whose `continue` may come late.

### Changed

- Stacks are stored in a cheaper form, and both databases have format 2.
- Calls between lull's programs cost about half as much, and a large fleet's coordinator needs about half the memory.
- Captures, logpoints and conditions now have a [CPU budget](../docs/breakpoints.md#the-cpu-budget) on each host, so a small host reads
  fewer hits of a hot line. The rest are listed as before. A flood of hits slows the fleet's clock.
- Caller context costs a gRPC call about half as much, once the program is rebuilt. Old and new builds can call each other.
- Symbols load in under a third of the time, and their cap now includes the garbage collector's room.
- `lull debug` waits up to 3 s for a fleet that is starting.
- A stack's heading between two goroutines reads "started by, or working for", since lull [cannot always tell which](../docs/caller-context.md#goroutines-without-a-context).
- Two stacks that were whole in the first release now end in a gap, since neither can be told from a polling worker's, which was wrong.
  Both are of [a goroutine that a handler starts, and that has no context](../docs/caller-context.md#goroutines-without-a-context). Pass it the request's to get them back.
  - In a loop that could be polling, such as `for { retry }`, it ends in `untraced`.
  - If it makes a call and is then `crashed`, `unreachable` or `returned`, the callee's stack no longer goes on above that gap.
- `lull break` warns if a condition uses an `(unsure)` variable, or if the optimiser has left a line
  [no place that each of its runs passes](../docs/inspecting.md#optimised-lines).

### Fixed

- An agent and the coordinator now give each other every hit and stack that either has, whatever old or empty disks came before.
  They compare their whole logs once after the upgrade.
- A stop's stack reaches its agent's disk even if the coordinator was stopped or cut off just then. If an agent was restarting just then,
  the recording has every frame that was shown later in the pause.
- An agent's searches after a pause, and before a user's first, no longer read all of the machine's processes and sockets. With many agents
  on one machine, they caused elections.
- The hits of a `--hit-count` breakpoint are no longer replaced by other passes when the coordinator loses its disk, and the count goes on where it was.
- The count of skipped passes in `lull breakpoints` no longer falls when an agent restarts.
- A thread that stopped at a line with a second breakpoint no longer stays parked, and silences its process, if its agent is killed in the pause.
- A service's probes no longer all fail for good if one's port is busy when its agent restarts.
- Far hosts now agree with the rest in a fleet with no time service. They were up to a round trip apart while nothing was armed.
- Copying a new build over a stopped member's binary no longer gives wrong addresses to members that run another copy of the old one.
- A revoked ticket no longer gets into a coordinator that has lost its database. `identity.pem` now holds the revocations too.
- Breakpoints and steps work on kernels with `proc_mem.force_override` at `ptrace` or `never`.
- A pause no longer ends a blocked socket call, or a wait that has no timeout, with `EINTR`.
- The last data of a connection that was closed just before a long pause is no longer lost.
- A stack no longer skips the caller of a small function that faulted or was preempted.
- An optimised variable no longer shows an earlier or later value, the count of a loop that Go 1.27 runs backwards, or the value of an
  outer variable that it shadows.
- The first breakpoint, and processes that start in a pause, no longer make a busy fleet miss its deadlines. A host with few idle cores
  [slows the fleet's clock](../docs/protocol.md#the-brake) for that work, so even a capturing breakpoint can put it a second behind real time.
- A coordinator that has just started says that it does not know the clock yet, and no longer keeps stops off for hosts that return late.
- A worker that polls a queue ends its stack in `untraced`, and not in the frames of the request that started it.
- A breakpoint no longer misses or adds hits at a line that follows an `if` or a loop, where the compiler marks a jump or a move as its start.
  Nor does it at the first line of a `for` with no condition, beside a write barrier, or in a library's method that is inlined in a wrapper.
- `set` assigns new strings; one made with `+` used to crash the service. `step` enters a gRPC service that a dependency implements.
- Two `continue`s at once end one stop, and a step keeps an extended hold. A prompt or editor shows no capture twice after the coordinator loses its disk.
- With a breakpoint on `fatal`, a throw inside a signal handler stops, and then prints its traceback.
- Fernhill's checker refuses a record that holds two runs, which it used to judge as one.

## First release

[README.md](../README.md) says what lull does. `coordinator.db` and `agent.db` have format 1.
