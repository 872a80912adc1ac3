# One coordinator or three, on a replicated log

## The problem

One coordinator held everything, and rebuilt a lost disk by merging sealed copies from its hosts ([recovery](recovery.md)). It could never know when it had heard everything.
Eleven open bugs came from that, and each fix had added a state. While its machine was down every command failed, and moving it took new tickets for every host and user.

## Options

| Option | Verdict |
|---|---|
| Go on mending the merge | Rejected. Three of the bugs had proofs that no merge can fix them, such as [restore-admits-revoked](bugs/restore-admits-revoked.md). |
| hashicorp/raft 1.8.0 | Chosen. In a prototype it added 1.4 MB to the binary, and nothing to its start. It has changes of members and its own loop. |
| etcd-io/raft | 2.9 MB, and the loop would be ours. |
| Embedded etcd | 20 MB, and 6 ms more at each start. |
| An outside database | It needs setting up, and `lull up` must not. |
| Agents as voters | An autoscaler would destroy the majority. |

## What an entry is

| Option | Verdict |
|---|---|
| A command, which every member runs | Every store would need a command type, and code that reads no clock and no map's order. Two releases would have to work out the same writes during an upgrade. |
| The writes that the leader's change made | Chosen. The leader runs the change in a transaction that it rolls back, and commits its puts and deletes. No store was rewritten, and a follower needs to understand none of them. |

The price is that the leader does each write twice, and has one entry under way at a time. An entry names the term in which it was worked out, and is void in any other.

The state file is Raft's snapshot, so compaction only deletes entries. Raft trims by their number, but one entry may have a hundred bytes or many megabytes, so our store ignores it until 128 MiB are kept.

**A lone coordinator runs no Raft.** It writes its file directly, with the index that Raft would have given, and starts Raft from that file when a second asks to join.
Raft's leader steps down when a write fails, and it panics if it cannot store its term. So under Raft a full disk would have ended pauses and refused `break` and `clear`, all of which work on a lone coordinator today.
This also makes the fourth release's file open as it is: an upgrade converts nothing, so there is no conversion to be cut short.

## The gate

Raft assumes that a disk remembers. In the prototype, a member that came back with an old or empty disk, while the other copy was away, lost a confirmed write in 20 of 20 runs.

So at each start a member asks all the others for their term and last entry. It takes the highest term, casts no vote in it, and votes for no log behind the highest answer.
The argument: whatever it has forgotten, it did with another member, which had stored it first. A candidate stores its term before it asks for a vote, and a leader stores an entry before it sends it.
If only one disk is lost, that member still has it, or has a later term that overrules it.

`gate_test.go` simulates Raft behind the real `judge`: three to five machines, messages that are lost, late and out of order, cuts, compaction, members added and removed, and one old or empty disk at a time.
In 100,000 histories it found nothing, through 333,997 old or empty disks, 403,868 elections, 201,688 changes of members, 105,883 copies of the state and 1,253,350 commits.

| Part left out | What the simulation finds |
|---|---|
| The whole gate | A leader lacks a committed entry, in the second history |
| The floor under votes | The same, in the fourth |
| Taking the highest term | Two different entries are committed at one index, in history 1,492 |
| Asking the members of the last committed configuration as well as the latest | A leader lacks a committed entry, in history 1,759 |
| Casting no vote in the highest term | Two leaders in one term. Random histories of the final mix were too slow to show it, so the test scripts it. |

It is a model of the library and not the library. `replica_test.go` runs the prototype's case on the real one, with real files.

The cost is that a member which restarts while another is down waits, even if its disk is sound. With one machine destroyed, a restart of either other would stop the fleet's commands for good.

| Way out | Verdict |
|---|---|
| Pass the gate after a time-out | Unsound: that is the prototype's lost write. |
| Ask `--gone-check` about coordinators too | Most fleets have no such program, and the word is not needed: removing a member is safe even if it lives. |
| Take the silent member's vote, and let the gate ask only voters | Unsound, by reasoning. The leader and the returned member alone can commit its new vote and more. If the leader's disk is then lost, the third still says that there are two voters. |
| Remove it after 10 s, remember its address, and add it again when it answers | Chosen. These are the changes of members that the simulation covers. |

Two members need both to commit, as they did beside a dead third. What is lost is this: a member that was cut off for over 10 s cannot stand in for another that fails before it has been added again.

A sole voter need not wait for a member that has yet to vote, and the leader drops such a member after 5 s of silence, and [goes on without a log](bugs/failed-join-blocks-recover.md). Otherwise a join that failed would have blocked the founder's next start.

## Fencing

A pause ends with its leader, and the next one learns the clock from the hosts, as after a restart. The clock's epoch is a row of the state, which each term raises.
The plan was to use Raft's term, and to delete the rule that outbids a higher epoch from a host. That rule stayed: a restored coordinator needs it, and a host probes only the coordinator that it has joined, which has just verified its lead.

A leader's heartbeats need no disk, so one whose disk has stalled keeps the lead (hashicorp/raft#503). A member whose write has taken 2 s therefore neither sends nor answers Raft's calls.

## A lone coordinator's old disk

An index cannot show that a disk is old, since the disk goes on to use the same indexes again. So each term has a random id, the state counts each term's commits, and hosts remember one such pair.
A coordinator that lacks a host's pair stores that fact and answers nothing. `--restore` and `lull recover` begin a new era, in which earlier pairs prove nothing.

Two things are still taken from hosts without a recovery. After a restore, their revocations and their highest ids are, since both only forbid. And if the disk has every commit that a host knows, but the host has later orders,
then the disk was full when those were given, and they replace the stored ones whole.

## Finding the leader

A client asks every address who leads, and then keeps a call open to the leader that returns every 400 ms. A leader that is stopped or cut off closes no connection, and the wire's own check takes 10 s.
Followers could have passed every call on, but hosts need the leader's own address for the clock. They pass on only a browser's.

The founder's ticket names only the founder. With an empty home it has no key, so it can neither call the others nor take their calls. They therefore send a datagram with their address to any member that does not answer.

## Measured

[Performance](../docs/performance.md#losing-a-coordinator) has the figures, from 13a2707 on four threads of an AMD EPYC. Behind them:

- **200 faults under load lost nothing.** 156 struck the leader and 44 a follower: 45 empty disks, 29 old ones, 38 that refused writes, 44 kills and 44 stops. Each of 70,817 requests had one hit, in the order in which
  it was first listed, and 469 breakpoints were set and cleared as confirmed. A follower's fault delayed a command by at most 80 ms.
- **An outside checker ran 20 times on three coordinators,** in network namespaces, with two faults at once: 249 faults and 22,120 hits, at 1451fba. No hit was lost or doubled. It found one bug, which is fixed:
  after a change of leader, `clear` did not name a host that had yet to join, and where the breakpoint therefore still fired. Its other flags on hits and counts were hits that are marked `let_go`, and passes on a host that the command had named as not reached.
  Snapshots that were being taken when their leader was lost were listed with that reason and no stack. In two runs clocks differed by 15 ms or more, with two fleets and a test suite on four threads. That was not looked into.
- **One hit at a time costs more than in the prototype:** 4.5 to 5.3 ms a commit with three members, and 0.9 to 1.2 ms with one. Three bbolt commits lie in a row, each with two syncs: the leader's log, a follower's, and the leader's state.
  All members shared one disk. The figure from a hit to its stack is with homes in memory (6.6 to 7.0 ms with one, and 7.6 to 9.1 ms with three), so on a real disk it misses its 2 ms.
  Answering once the log has an entry, and before the state has, would save one of the three commits, but reads would then need the entries that are not applied yet.
- **"None armed" first measured 10 s.** Each round began with the last one's pause, whose grants take that long to run out. The benchmark now starts a new fleet for each round.
- **A leader that is cut off, and a disk that hangs,** were timed three times each in network namespaces, with `fsfreeze`. The disk leaves stops under a second of slack: its leader grants time for 2 s more, and the next waits those grants out.
- **A host that is destroyed in an outage** once seemed to take 35 to 60 s to drop. Of five runs of its test, the first took 36.6 s and the others 16.6 to 17.0. The first test of a process also builds lull and its programs, which took 19 s there.

## Heartbeats behind a large entry

At first all of Raft's calls to a member shared one connection. Under the race detector, with twelve copies of a test on six cores, an entry of 8 MiB
kept heartbeats waiting for 400 ms and more, and cost the lead in 6 of 24 runs. With a connection of their own for entries and copies of the state, that was 0 of 48.
Such starved cores still delayed a heartbeat by up to 531 ms.

## Wrong guesses

- `status` first showed the leader's last poll, at most 100 ms old. A member that had restarted within that time was still `ready`, so a script that restarts one after another took two down. The first test of an old disk hung on it. `status` now asks again.
- All changes that waited went into one entry, as they share one sync on a lone disk. After an outage that is every host's backlog, which could take over 2 s to store, and the new leader would then fall silent too. Found by reading. An entry now ends after 2 MiB, and only 2,000 hits queue for the disk at a time.
- Raft's retries back off to 10 s, so a member that came back would have been no help for that long. The transport retries by itself every 100 ms.
- The simulation's first mix restarted members so often that a history had under four commits. Its own check of how much had happened failed.
- The checker in `verify` stopped building: its raft-boltdb needs a package that Raft 1.8.0's go-metrics has dropped.

## Undone: sending an entry while the leader stores it

Commit 0723fb21 let the leader's write overlap a follower's. The transport held back each acknowledgement until the leader's own copy was on the disk, so no entry was committed early.

- One commit at a time fell from 3.6 ms to 2.7, in one run. With one member it takes 0.75.
- From a hit to its stack, nothing was gained. In three runs of each in turn, on a busy disk that all members shared, it took 13.8 to 14.7 ms with the change, and 13.7 to 15.1 without. One coordinator took 6.7 to 8.1.
- Its own test failed 2 times in 28, with 14 copies on three cores, because the entry was not sent early. The likely cause is that each compaction empties Raft's cache of entries, and a read from the file then waited for the write.
  `TestAMemberCatchesUpBeyondTheLog` lost its leader once in the same runs.

A risk to the log needs a gain that users see, so it was reverted. A shallow stack still waits for two commits in a row: its hit's, and then its own. Making those one has not been tried.
