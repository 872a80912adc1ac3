# `lull restart` gave only SIGKILL to a program under a script that outlives SIGTERM

Found by a model tester of the fix for [restart-kills-shutdown-helper](restart-kills-shutdown-helper.md), which caused it.

**How it showed.** A script with a trap ran its program in another process group. The program saved nothing, and `restart` reported success.

**Cause.** That fix stopped looking below living processes altogether.

**Fix.** The first round of signals looks below them, as the end of `lull up` does. Later rounds do not, which spares what a service starts in order
to shut down.

**Test.** `TestRestartAsksAWorkerInAnotherGroupToEnd` in e2e/frontend.

**Cost.** None.
