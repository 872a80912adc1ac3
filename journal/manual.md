# A manual by task, and checks that cannot pass in silence

**The problem.** The manual was true, and a newcomer could not use it. Known issues filled 61% of the README, nothing defined "pass", and 20 commits were cited. The changelog had 7,000 words, most of them fixed bugs.
A skipped test said nothing, and a test of a known bug could not fail.

## Keeping the guides true

| Option | Outcome |
|---|---|
| Check that each command and option exists | Kept for every page. It cannot tell that the output has changed. |
| Pipe all of the tutorial's commands into the prompt, and compare afterwards | Not built. `frame 120` depends on how many library frames six callers have at that moment, and a hit's id differs in each run. |
| Write `up 36`, which skips library frames and so is steady | Rejected: no reader would type it. |
| Type into a real shell, line by line, and carry over the ids and frame numbers that the run printed | Chosen (`e2e/manual`). It takes 15 s on four cores, with a warm build cache. |

Only `console` blocks are run. Commands that need systemd, several machines or a placeholder's real value are checked for their names and options alone.

## Skips

`go test -json` is the only report of a skip, and gotestsum records it while it prints the usual output. `.ci/expected-skips` goes by a folder and the start of the message, and not by a test's name.
So one line covers all the tests behind a flag, and a test that begins to skip for a new reason is still caught.

## Bugs that are fixed and still listed

Failing a test whose known bug does not show would make CI unsteady, since many of those tests set up a race. So the verdict is by bug, and comes after ten more runs without it.
Those runs cost nothing while the bug shows. A bug that shows in under half of all runs is marked `ExpectSometimes`, and gets no verdict.
A second check reads the source: the expected failures, the known issues and the journal's open bugs must be the same set.
