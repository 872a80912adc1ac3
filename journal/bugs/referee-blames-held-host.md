# The simulator blamed lull for a host that stood still in a user's pause

Found by `go test ./internal/fleetsim -seeds 2000`, at seeds 1630 and 1839.

**How it showed.** "A fleet that is held for nobody runs within 10 s" was broken on a host whose calls were cut.

**Cause.** The test was wrong. In both scripts a user held the fleet at a hit of another host. The cut host still got the clock's datagrams, and
stayed paused with the rest, as it must.

**Fix.** The referee excuses a host whose calls alone are cut, and only while a living coordinator has a hold or a job to show.

**Test.** Those two seeds, and the nine planted faults, which are all still found.

**Cost.** None.
