# A conditional hit was dropped if its process and its agent had both gone

Found by a model tester of the record of requests under faults. Passes that the process had found true were reported as untestable.

The next agent had no plan for a process that had ended, and so could not tell how much of the condition the process had tested.

It now looks the plan up by the recorded build. For a disk that has lost its plans too, the stub marks in the ring each pass whose whole condition it has tested.

`TestConditionalHitOutlivesItsProcessAndItsAgent` shows the first, and `TestTestedHitOutlivesItsProcessAndItsPlan` the second.

Cost: none.
