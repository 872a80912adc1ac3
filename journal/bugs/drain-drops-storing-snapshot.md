# An agent that was stopped lost a snapshot that was on its way

Found by a model tester of the operator's tools, in three of four runs. The snapshot had not been called stored, and its hit said that it was lost.

**Cause.** An agent with no services handed over its hits and left. It did not wait for copies that were being sent.

**Fix.** It first waits until the coordinator has dropped each of its copies, a caller's too, and until its own hits have their outcomes. The coordinator drops a copy only once it has the binary as well.

**Cost.** Such an agent takes up to 20 s longer to end. The first copy of a build keeps its room on the host until the binary has been sent.
A model tester of this fix ended the machine 10 s after SIGTERM, as `docker stop` would. The snapshot was lost as before, and now the host had not left either, so stops were off. The wait stays, since it saves data.

**Left.** A snapshot that needs over 20 s more is still lost, and its hit says so. Kubernetes kills a pod after 30 s, and a host that has not left by then turns stops off.
An agent whose services still run does not wait, since their commands would wait for its successor meanwhile.

**Test.** `TestAnAgentThatIsStoppedAfterItsServicesSendsTheirSnapshot` in e2e/snapshots.
