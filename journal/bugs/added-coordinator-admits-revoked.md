# Adding a coordinator ended a lone one's wait for its hosts, and a revoked user got in

- **Found by:** a model tester of the coordinators.
- **How it showed:** A lone coordinator returned with an old disk, while the host that knew of a revocation was away. It rightly refused the user, until two more coordinators were added.
- **Cause:** Only a lone term doubts its disk, and a join ends that term.
- **Fix:** Before the join it stores which hosts it still awaits. Every later leader [refuses users](restore-admits-revoked.md) until those have called or are forgotten.
- **Undone:** At first the second coordinator itself had to wait. That blocked a fleet that grew to three while a host was down.
- **Cost:** Adding coordinators no longer ends the users' wait.
- **Fixed later:** The coordinator's own user could still change the old state meanwhile, and three coordinators confirmed that. Those changes now wait too, except `lull forget`.
  `TestCoordinatorsThatJoinAnOldDiskAdmitUsersOnlyIfItsHostIsForgotten` failed before that. A fleet that is [founded as three](../founding-as-three.md) has no lone term with hosts.
- **Test:** `TestCoordinatorsThatJoinALoneOneAdmitNoUserBeforeEveryHostHasCalled`.
