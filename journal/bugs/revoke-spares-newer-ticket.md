# After a restore, `lull revoke` left a ticket working

Found by a model tester of hits and stored data. A user was revoked and invited again after the backup. Revoking her on the restored coordinator succeeded, and her second ticket worked for good.

**Cause.** A revocation added one to a count, and counts merge by their maximum. The restored coordinator chose the number that the lost revocation had used.

**Fix.** The count rises to the time of day in milliseconds, or by one if that is more. Tickets keep their form. Hosts' revocations, and so the datagrams' key, follow the same rule.

**Wrong guess.** Putting the time into each ticket would also keep a ticket that is issued before the agents return from being ended by a lost revocation. But a clock that is set back, or an older release, would then spare tickets.

**Test.** TestRevokingAfterARestoreEndsEveryTicket.

**Cost.** None. It relies on the restored machine's time being later than the lost revocation's.
