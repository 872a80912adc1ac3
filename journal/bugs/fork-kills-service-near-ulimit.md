# A fork killed a service near its `ulimit -u`

Found by a model tester of snapshots. The service could start no thread.

**Cause.** Only the cgroup's limit on tasks was known.

**Fix.** `RLIMIT_NPROC` counts too, against all threads of the process's user that the agent can see.

**Cost.** Such a process needs a pause.

**Test.** `TestSpareTasksAreWithinTheUsersLimit`.
