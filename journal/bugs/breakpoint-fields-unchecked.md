# A breakpoint took a 60 KB `in_module`, and a `header` with no pair

- **Found by** a model tester of bad input.
- **Showed:** Both were accepted. The second picked no request by any term.
- **Cause:** The limit on a breakpoint's size left out `in_module` and `own_copy`, and empty lines of a pick were skipped.
- **Fix:** Those two have 4 KiB together, and a pick needs a pair.
- **Cost:** Such calls are refused.
- **Test:** `TestSpecsThatSayTooMuchOrNothingAreRefused`.
