# With nothing armed, a service that runs a command for each job loses most of its throughput

Open.

Found by a model tester of the known bugs. A plain build that ran `gzip` on small files did 77 to 85% fewer jobs.

**Cause.** Each exec waits some milliseconds while the agent traces it and puts the stubs in.

**Why it stays.** No fix has been tried. Leaving short commands out would give them the wrong time, and let them run in a pause. The stubs would have to be put in with no tracer.

**Test.** `TestAServiceOfCommandsKeepsItsThroughput` is expected to fail.
