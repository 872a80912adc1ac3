# A leader that was shut down lost a large stop

Found by a model tester of scale and failures. A request was stopped across four services of 200 MB, on links of 1 Gbit/s. The leader got SIGTERM, worked for 5 s, and ended.
There was no snapshot, and nothing said so. A leader that was killed did better, since the next one kept the stop.

**Cause.** The leader ended the pause, and waited a fixed 5 s for the snapshot. The job ended with its term, and by then the stop's thread had gone on.

**Options.** Handing the lead over first would reuse the path for a killed leader. But that path must finish an election within the 2.6 s for which hosts stand still, and it has no leader at all while one coordinator is already down.
It also does nothing for other snapshots that are `storing`.

**Fix.** The leader waits for every snapshot that is being stored when the signal comes, until each is on a second disk (`taking/drain.go`). It gives up only after 10 s in which nothing has left a host or is on its way to another coordinator.
It leads meanwhile, and leaves any newer stop to the next leader. It also stores which stop it began to keep, so the next leader's `lull status` says whether that was kept, even if the platform killed the first.

**Cost.** A shutdown takes as long as the storing: 13 s in that case. The chart and the systemd unit give a coordinator five minutes.

**Test.** `TestALeaderThatIsShutDownKeepsAStopThatIsSlowToStore` in e2e/snapshots.
