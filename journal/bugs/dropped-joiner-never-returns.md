# A coordinator that was cut off while it joined never did

- **Found by:** a model tester of the three coordinators.
- **How it showed:** It ran on with no word, and the fleet stayed at two.
- **Cause:** It asked to join only at its gate, and the leader dropped it after that.
- **Fix:** A member that knows of no leader asks again, if the others do not list it.
- **Cost:** None.
- **Test:** `TestAJoinerThatWasDroppedAsksAgain`.
