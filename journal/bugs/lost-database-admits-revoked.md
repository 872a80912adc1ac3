# With no database and an old key's file, a revoked ticket worked until an agent called

Found while fixing [revoked-user-stops-fleet](revoked-user-stops-fleet.md). Such a coordinator also gave an empty list of hits as whole.

**Cause.** The revocation was only on the hosts, and the coordinator knew of none. It took itself for a new fleet's, which must serve.

**Fix.** A key with no database is a loss, and its time goes into the orders. An earlier ticket is refused until a host from before the loss has brought the roster, and all hosts on that have called.
`hits` and `snapshots` fail until then. It still serves: a ticket that is issued afterwards has the time of the loss as its serial, so no lost revocation can concern it.
The mark reaches every host, so one that joined after the loss never vouches, through restarts and further losses. `lull forget earlier-hosts` says that none will return.

**Cost.** After a lost database, one absent host keeps earlier users out until it is forgotten, or they get new tickets.

**Left.** [restore-admits-revoked](restore-admits-revoked.md).

**Test.** TestACoordinatorWithNoDatabaseAdmitsNoRevokedUser and TestANewHostDoesNotVouchForALostDatabase in e2e/sharing.
