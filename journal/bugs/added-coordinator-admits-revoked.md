# Adding a coordinator ended a lone one's wait for its hosts, and a revoked user got in

- **Found by:** a model tester of the coordinators.
- **How it showed:** A lone coordinator returned with an old disk, while the host that knew of a revocation was away. It rightly refused the user, until two more coordinators were added.
- **Cause:** Only a lone term doubts its disk, and a join ends that term.
- **Fix:** A second coordinator waits [as long as users do](restore-admits-revoked.md), and logs for which hosts.
- **Cost:** After a restart, a restore or `--alone`, no coordinator can be added until every host has called or is forgotten. A founder whose hosts are all gone must be started without its ticket to forget them.
- **Test:** `TestNoCoordinatorJoinsALoneOneBeforeEveryHostHasCalled`.
