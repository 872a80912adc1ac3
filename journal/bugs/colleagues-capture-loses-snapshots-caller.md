# A colleague's capture lost a snapshot its caller

Found by a model tester of many users on one fleet. It was on the next line, and the caller's agent was slow.

**Cause.** The first pass to finish released the request's reply, though another still needed it held.

**Fix.** The agent counts the passes that hold each reply, and the last releases it. That alone did not pass: a thread that copied itself at the capture also turned the long hold into a short one. It now leaves it.

**Cost.** None.

**Test.** `TestAReplyGoesWithTheLastPassThatHoldsIt` and `TestACaptureDoesNotEndASnapshotsHoldOnAReply`.
