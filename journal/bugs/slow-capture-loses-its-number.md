# A slow capture lost its number to a later pass

Found by a model tester of hits and counts under faults.

- **How it showed.** The third pass had a caller on a silent host. `--hit-count 3` listed the fourth.
- **Cause.** A pass is offered once its callers are copied, and nothing made other hosts' passes wait for that. Its own host waited only 1 s.
- **Fix.** Each report has the time of the host's first pass that is not offered, and no later pass is numbered meanwhile. After 15 s the count goes on, and its hits say so. A pass takes its place before its callers are asked for.
- **Cost.** Hits of a count come later while a host has earlier passes on their way: a round trip in a flood, and up to 15 s if that host is lost just then. The protocol has new fields.
- **Test.** `TestALaterPassWaitsForOneThatIsSlowToBeOffered`.
