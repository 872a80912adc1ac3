# `restart` failed when a new wrapper script left a program out

A script started a Go helper and its Go service, and the next release dropped the helper. `lull restart GROUP` waited 30 s, failed, and left the later members on the old release.

**Cause.** It waited for every Go program of the last run, and took a missing one for a failure.

**Fix.** Nothing says what a script means to start. So `restart` says which program has yet to run, and goes on. Later members do not wait for that program. A late one is armed at its exec anyway.
It still fails if the script runs no Go program at all, so that a broken release does not take down the whole group.

**Test.** `TestRestartGoesOnWhenAWrapperDropsAProgram` in e2e/frontend.
