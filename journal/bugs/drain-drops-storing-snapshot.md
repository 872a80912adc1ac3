# An agent that is stopped loses a snapshot that is on its way

Not fixed, and no fix has been tried. Found by a model tester of the operator's tools, in three of four runs. The snapshot had not been called stored, and its hit says that it was lost.

**Cause.** An agent with no services hands over its hits and leaves, and does not wait for copies that are being sent.

**Test.** None.
