# In an editor's console, looking at a variable `next` took a step

- **Found by** a model tester of the clients.
- **Showed:** The variable had no value yet, and entering its name ran the request on.
- **Cause:** Any error in evaluating the name was taken to mean that there was no such variable.
- **Fix:** The frame's list of variables is searched too, which has those that are listed with no value. One that is declared on the frame's line, or that the build does not describe, is not listed. It is known by the reader's error, which says what that name is. A model tester of that change found that a type named `status` then hid the command, so only the reasons of variables count.
- **Cost:** One more call for a command that reads as an expression. If the frame cannot be read at all, the word is still a command.
- **Test:** `TestAVariableWithNoValueStillWinsOverACommand`.
