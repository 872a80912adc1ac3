# `hits --json` left its object open when it failed

Found by a model tester of the core, with the coordinator's disk full. The command listed what there was and failed, but no script could parse the list.

**Cause.** The end was left out on purpose, so that a part would not pass for the whole.

**Fix.** The object is closed, and has the reason in `incomplete`, as that of `lull snapshots` does. The exit code is still 1.

**Cost.** A script that ignores both the exit code and that field now reads a part of the list, where its parser used to fail.

**Test.** `TestAListOfHitsThatFailsIsOneObjectThatSaysSo` in internal/front/cli.
