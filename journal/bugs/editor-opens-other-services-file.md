# An editor opened another service's file for a stop

Found by a model tester of the clients.

**How it showed.** Two services had been built in one folder, as a Dockerfile does, and each had a breakpoint. A stop in one opened the other's `main.go`, with a note that it had changed.

**Cause.** The adapter took the first folder that it had learnt for that path.

**Fix.** Among several, it takes the file that fits the build.

**Test.** `TestAnEditorOpensTheRightOneOfTwoServicesBuiltInOneFolder` in e2e/frontend.

**Cost.** A call or two more for each such file of a stop.
