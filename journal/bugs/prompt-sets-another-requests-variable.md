# A piped prompt set a variable of a request that it had not shown

- **Found by** a model tester of the clients.
- **Showed:** An election ended the stop, another request stopped, and `set` changed that one.
- **Cause:** Readings, `set` and steps meant whichever stop was on show.
- **Fix:** They carry the number of the stop that the client showed, and the floor refuses them at any other. So do `resume` and `keep`. The coordinator also pins each `set` to the stop at which it began.
- **Cost:** A script must `wait` before it acts on a stop that another client brought about.
- **Test:** `TestAPipedPromptActsOnlyOnTheStopThatItShowed`.
