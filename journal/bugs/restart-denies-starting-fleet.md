# `restart` said that no `lull up` ran while the fleet was starting

A test restarted a service as soon as that service had written a file. Once, the answer was that no `lull up` runs in that home.

**Cause.** The supervisor opened its socket only after every service had started and joined. The first service of a large fleet runs seconds before that.

**Fix.** It listens before it starts any service, and a request waits until they have all started. After 30 s it is told that the fleet is still starting.

**Test.** `TestRestartWaitsForAFleetThatIsStarting` in e2e/frontend.
