# A service that starts in a pause fails its probes until the resume

Found by a model tester of services and tools.

**How it showed.** Its probe's port refused for the whole pause, so an orchestrator would have killed it.

**Cause.** The agent opened the port only after the wait for the resume.

**Fix.** It opens it before that wait, and counts the service as paused until the wait ends. A service that waits for the coordinator is still refused: the fleet may be running, and must not send it traffic.

**Test.** `TestAServiceThatStartsInAPausePassesItsProbes` in e2e/adopt.

**Cost.** A readiness probe at the same port passes too, from then until the resume, though the service does not listen yet.
