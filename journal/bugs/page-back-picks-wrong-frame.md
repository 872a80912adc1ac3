# In a record, the browser's Back picked another frame

- **Found by** a model tester of the page.
- **Showed:** Pick a caller, go forward across a step that changes the stack's depth, and press Back. The picked frame could be in another service.
- **Cause:** The page guessed from what it had drawn last which stack a frame's number was of. After Back it drew the later stack once more, and so moved a number that was already right.
- **Fix:** A number is of the address's own hit, unless `of` names another. The page keeps the frames of the last 200 stacks, to find the same call. For a stack that it has not drawn, it picks the opening frame.
- **Cost:** A step's link that is opened in a new tab starts at the opening frame.
- **Test:** `TestBackInARecordPicksTheSameCall`.
