# `until` let its request go if a caller's agent did not answer

Found by a model tester of the core, who killed the caller's agent in a stop.

**How it showed.** The request ran past the line, and the step said that it had ended or could not be followed: 6 times of 6.

**Cause.** The coordinator took every error from marking a request for "that process is gone".

**Fix.** A host whose agent is restarting is asked again once it is back. The first fix lacked that, and a second model tester found that a bystander's restart then cost the stop.
Any other error fails the step before the fleet runs, and names the host. The same holds for `step --remote`.

**Tests.** `TestUntilOutlastsTheRestartOfACallersAgent` and `TestUntilDoesNotLetItsRequestPassASilentCaller` in e2e/sharing.

**Cost.** Every host is asked for the callees of calls in flight, so a silent host fails such a step even if it has none of them.
