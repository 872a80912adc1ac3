# In an editor's console, looking at a variable `next` took a step

- **Found by** a model tester of the clients.
- **Showed:** The variable had no value yet, and entering its name ran the request on.
- **Cause:** Any error in evaluating the name was taken to mean that there was no such variable.
- **Fix:** The frame's list of variables is searched too, which has those that are listed with no value. That is only a part: one that is declared on the frame's line, or that the build does not describe, is not listed, and still loses. The reader would have to tell that error from an unknown name by a field.
- **Cost:** One more call for a command that reads as an expression. If the frame cannot be read at all, the word is still a command.
- **Test:** `TestAVariableWithNoValueStillWinsOverACommand`.
