# One logpoint that was slow to evaluate jammed every logpoint of its host

Found by a model tester of the core, with a message whose call took a reader 0.3 s. It needed no fault.

The cause, the fix, the test and the cost are those of [slow-link-jams-logpoints](slow-link-jams-logpoints.md).
