# A clock jumped after its host's freezer was stopped in a pause

Found by a model tester of the core. `lull freezer` got SIGSTOP in a pause. After `continue` the host stayed frozen for 5 s, and its clock jumped by 33 ms or more.

**Cause.** The agent gave a silent freezer 5 s, which is longer than the clock waits for a thaw.

**Fix.** A freezer that the kernel shows as stopped on six beats in a row, 1.5 s, is killed. One that may only be slow keeps its 5 s. In one run of the tester's script the host was back in 1.6 s, with no jump.

**Test.** `TestAStoppedHolderIsKilledSoonerThanASlowOne` in `internal/inject/freeze`.

**Left.** A freezer that hangs in another way, as in a frozen cgroup of its own, still takes 5 s to replace.
