# The page's address at a stop named another request's hit

- **Found by** a model tester of the clients.
- **Showed:** The window was hidden while its user continued to another request and stepped. The page then showed that request under the first one's address.
- **Cause:** At a step, the page kept its address, as if it had seen the stop at which the step began. A hidden page does not watch.
- **Fix:** The coordinator names that stop, and the page puts it in the address.
- **Cost:** The fleet's state has a new field, `stepped_from`.
- **Test:** `TestThePagesAddressNamesAStopThatItWasHiddenFor`.
