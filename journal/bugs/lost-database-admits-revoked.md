# With no database and an old key's file, a revoked ticket works until an agent calls

Open.

Found while fixing [revoked-user-stops-fleet](revoked-user-stops-fleet.md).

**Cause.** The revocation is only on the hosts, and nothing that the coordinator has says that there are any.

**Why it stays.** Such a coordinator cannot be told from that of a new fleet, which must serve.

**Test.** `TestACoordinatorWithNoDatabaseAdmitsNoRevokedUser` in e2e/sharing, as an expected failure.
