# Two `lull dlv` of one user were shown each other's stops

- **Found by** a model reviewer of the code.
- **Showed:** The one for `checkout` stopped at the other's breakpoint in `pricing`, so its next `continue` would end that stop.
- **Cause:** A stop counted as a client's own if it was its user's.
- **Fix:** With `--group`, a stop in another group is not shown, unless the client's own breakpoint or step led there.
- **Cost:** Such a stop, from the command line's breakpoint, is not shown either. A hold is still its user's, so a halt and a `continue` in one client end the other's stop, as the manual says.
- **Test:** `TestTwoDelvesOfOneUserEachKeepToTheirGroup`.
