# A breakpoint that an editor removed in an outage went on stopping the fleet

- **Found by** a model tester of the clients.
- **Showed:** It was removed while a lone coordinator restarted. The editor had no marker, and the next request stopped.
- **Cause:** The adapter tried again only at the next change in that file.
- **Fix:** The session clears it as soon as a coordinator answers, as it does one that [a restore brings back](restore-revives-editors-breakpoint.md).
- **Cost:** None.
- **Test:** `TestABreakpointThatAnEditorRemovedInAnOutageIsCleared`.
- **A side effect,** found by a model tester of the fix. A breakpoint that is switched off and on again in one outage used to survive. It now fails like any that is set in an outage: its marker is unverified, and the console has the error.
