# A coordinator from a backup admits a ticket that only absent hosts know to be revoked

Fixed for three coordinators by the [replicated log](../replicated-log.md): one with an old disk catches up before it votes or answers. For a lone one it is a limit, by the first two rows below, until a host that knows calls.
The coordinator then answers nothing (TestALoneCoordinatorAdmitsNoUserBeforeAHostHasCalled). It needs an `identity.pem` and a database from before the revocation.

| Who gets in | Why it stays |
|---|---|
| A revoked host that calls first | No fix is possible. The coordinator's disk and that host's are the same as if nothing had been revoked, and some host must be first. |
| A revoked user, if an old database knows no host | The same: it looks like a fleet that has yet to get one. |
| A revoked user, once a host that had missed the revocation has called | The coordinator cannot tell an old database from a current one. It would have to wait for all hosts after every restart, so that one dead machine would lock out every user. It would still miss hosts that joined after the backup. |

**Tried.** Waiting for every known host after each restart closed the third row's test, and the other tests of revocations still passed. It was not kept: any restart with one host away would refuse every user and remote reader until
an administrator forgets that host, and it was not run under the fault checks that expect answers then. It leaves the first two rows as they are.

**Tests.** TestARestoredCoordinatorAdmitsNoRevokedHost and TestAHostThatMissedARevocationDoesNotVouchForAnOldDatabase in e2e/sharing, on three coordinators. For a lone one, TestAnOldDiskWhoseOnlyHostIsAsStaleAdmitsNoRevokedUser, which is expected to fail.
