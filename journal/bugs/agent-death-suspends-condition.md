# A short absence of the agent suspended a condition for good

Found by a model tester of the record of requests under faults. A logpoint whose condition needs a reader was passed 40 times a second. After the
watchdog replaced the agent it was disarmed as too busy.

Any one pass that could not be copied for want of time suspended its breakpoint, and the passes that had piled up were timed as one burst.

Now only the rate of the passes suspends, by the times in the ring. A pass that could not be copied is counted as skipped, with its reason. A suspension
also leaves a reason there, which outlives the agent and says that later passes went unseen.

`TestAbsentAgentSuspendsNoCondition` shows it.

Cost: a condition that is under the rate but over the CPU budget stays armed, and some of its passes are skipped.
