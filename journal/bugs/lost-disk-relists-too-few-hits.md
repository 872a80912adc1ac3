# Too few hits were listed again after a lost disk

Found by a model tester of hits and counts under faults.

- **How it showed.** Of the last 3,000 hits, 0 and 484 were.
- **Cause.** The ring's length decided how many places to give up. One unread pass kept it long, so each scan gave up more.
- **Fix.** Only places that are over 3,072 behind the ring's head are given up.
- **Cost.** None.
- **Test.** `TestARingsNewestHitsKeepTheirPlaces`.
