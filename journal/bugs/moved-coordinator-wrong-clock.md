# A coordinator that hears none of its hosts takes real time for the fleet's

Found by a model tester of the operator's tools.

**How it showed.** It was restored at another address. A new host joined before the old ones had their tickets, and its service started 9 s ahead of theirs.

**Cause.** After about 10 s with no word from a host that has processes, recovery gave up and took the wall clock.

**Fix.** It waits for as long as a host on its roster is unheard and no host with processes has spoken. `lull status` names that host, and `lull forget` ends the wait. Storing the lag would not do: the disk may be older than the last pause.

**Test.** `TestTheClockIsNotGuessedWhileAHostMayHaveIt` in internal/horizon.

**Cost.** Availability. If no host with services is left and one host never returns, as after a loss of power, services on hosts with no clock wait until it is forgotten. They waited 10 s.
