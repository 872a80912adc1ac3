# A step typed in an editor's console did not tell the editor that the fleet ran

Found by a model tester of services and tools. After `until`, the editor still showed a stop whose stack it was refused.

The protocol lets a step's response stand for a `continued` event, but this step is an `evaluate` request. The adapter now sends the event after that response.

`TestStepFromTheConsoleSaysThatTheFleetRuns` shows it. It costs nothing.
