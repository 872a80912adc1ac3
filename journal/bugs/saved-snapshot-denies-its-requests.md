# A saved snapshot said that no request was in flight

Found by a model tester of bad input and guards.

**How it showed.** `lull open FILE requests` listed nothing. `pause` and `discard` reported success.

**Cause.** The commands ran against a coordinator with no hosts, and a temporary copy of the file.

**Fix.** That coordinator refuses `requests`, `pause`, `snapshot` and `discard`, and names the commands that read the file.

**Cost.** None.

**Test.** The test of a request's snapshot, in e2e/requests/snapshots_linux_amd64_test.go.
