# In a record, an editor's Step Over and Step Out went into calls

Found by a model tester of the clients. Every forward button went to the next recorded step.

The adapter now compares the depths of the steps' stacks. If the record ends before the step would, the editor stays where it is and is told so.

`TestStepButtonsGoByFramesInARecord` shows it.

Cost: one stack is read for each step that is passed. Not measured.
