# Delve's client got the values of a stop that had ended

- **Found by** a model tester of the clients.
- **Showed:** After a step that did not finish, a variable had its value from before the step.
- **Cause:** `lull dlv` kept its stop, so the coordinator answered from that hit's recording.
- **Fix:** Each reading first checks the stop against the fleet's. After a failed step, the client is moved to the pause that it left.
- **Cost:** One more call to the coordinator for each reading.
- **Test:** `TestDelvesClientActsOnlyOnTheStopThatItWasShown`.
