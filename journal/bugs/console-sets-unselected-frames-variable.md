# After `up` in an editor's console, `set` changed a frame that was no longer selected

Found by a model tester of the clients. The user entered `up`, clicked the caller and then frame 0, and `set id = 7` changed the caller's `id`.

**Cause.** The console's own frame holds until the user picks another, and the adapter learnt of picks only from the console's requests. It never saw a pick of another frame and back.

**Fix.** A request for a frame's scopes, a watch and a hover count too. The protocol has no message for a pick, so one for which the editor asks nothing is still unseen,
as when it has both frames' variables already and no watch. The frame of the last `up` then holds, as the manual says.

**Test.** `TestTheConsoleFollowsAPickOfAnotherFrameAndBack` in e2e/frontend.
