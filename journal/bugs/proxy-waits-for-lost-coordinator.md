# With no coordinator, every request waited 8 s in `lull proxy`

Found by a model tester, who killed a lone coordinator. A client with a shorter deadline could not reach its service at all.

**Cause.** Each request waited anew for an election.

**Fix.** After one has waited in vain, the next ones ask once, for at most 1 s, until a coordinator answers.

**Test.** `TestOnlyTheFirstRequestWaitsForACoordinatorThatIsAway` in internal/front/client.
