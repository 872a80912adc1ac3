# A coordinator from a backup admits a ticket that only absent hosts know to be revoked

Fixed for three coordinators by the [replicated log](../replicated-log.md): one with an old disk catches up before it votes or answers. For a lone one it is a [limit](../../docs/limits.md#a-lone-coordinator), by the rows below, until a host that knows calls.
The coordinator then answers nothing (TestALoneCoordinatorAdmitsNoUserBeforeAHostHasCalled). It needs an `identity.pem` and a database from before the revocation.

| Who gets in | Why it stays |
|---|---|
| A revoked host that calls first | No fix is possible. The coordinator's disk and that host's are the same as if nothing had been revoked, and some host must be first. |
| A revoked user, if an old database knows no host | The same: it looks like a fleet that has yet to get one. |
| A revoked user, if every host that the database knows has missed the revocation, or is gone | The same: no disk within reach differs from one of a fleet that has revoked nothing. |

**Fixed: one stale host vouched for the disk.** After a start, a lone coordinator now admits only its own home's user until every host on its roster has called, has left on proof, or is forgotten.

**Cost.** A restart of a lone coordinator with one host away refuses all other users and remote readers until that host returns or an administrator forgets it. The refusal names the host.
That includes a host whose ticket is revoked, or whose agent has an older protocol. Three coordinators do not wait.

**Tests.** TestALoneCoordinatorAdmitsNoUserBeforeEveryHostHasCalled, and TestAnOldDiskWhoseOnlyHostIsAsStaleAdmitsNoRevokedUser, which is expected to fail.
TestARestoredCoordinatorAdmitsNoRevokedHost and TestAHostThatMissedARevocationDoesNotVouchForAnOldDatabase have three coordinators.
