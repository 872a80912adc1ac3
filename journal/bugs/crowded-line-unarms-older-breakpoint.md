# A crowded line left out breakpoints at random

Found by a model tester of many users on one fleet.

- **How it showed.** With 900 breakpoints on a line, the first had 5 to 7 of its 12 hits.
- **Cause.** A new member was armed in a map's order, and an address takes 512.
- **Fix.** It is armed in the order of the ids. The newest are named as not armed.
- **Cost.** None.
- **Test.** `TestOnlyTheNewestAreLeftOutOfACrowdedLine`.
