# A coordinator from a backup admits a ticket that only absent hosts know to be revoked

Open. It is what [lost-database-admits-revoked](lost-database-admits-revoked.md) left. It needs an `identity.pem` from before the revocation, and a database as old or none. The ticket ends when a host that knows calls.

| Who gets in | Why it stays |
|---|---|
| A revoked host that calls first | No fix is possible. The coordinator's disk and that host's are the same as if nothing had been revoked, and some host must be first. |
| A revoked user, if an old database knows no host | The same: it looks like a fleet that has yet to get one. |
| A revoked user, once a host that had missed the revocation has called | The coordinator cannot tell an old database from a current one. It would have to wait for all hosts after every restart, so that one dead machine would lock out every user. It would still miss hosts that joined after the backup. |

**Tried.** Waiting for every known host after each restart closed the third row's test, and the other tests of revocations still passed. It was not kept: any restart with one host away would refuse every user and remote reader until
an administrator forgets that host, and it was not run under the fault checks that expect answers then. It leaves the first two rows as they are.

**Tests.** TestARestoredCoordinatorAdmitsNoRevokedHost and TestAHostThatMissedARevocationDoesNotVouchForAnOldDatabase in e2e/sharing, as expected failures.
