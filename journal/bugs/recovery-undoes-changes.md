# `lull recover` undid what the coordinator had confirmed since its loss

Found by tracing why the programs for [new-ticket-revoked](new-ticket-revoked.md), [recovery-replaces-breakpoint](recovery-replaces-breakpoint.md) and
[revoked-user-stops-fleet](revoked-user-stops-fleet.md) failed on the replicated log. A lone coordinator answers its administrator until a host shows that its disk is old.

| Confirmed in that time | After the recovery | Now |
|---|---|---|
| `break` or `clear` | The host's breakpoints replaced the coordinator's, so the change was undone. | Both copies count. Their new ids are apart, so an id that either has removed stays removed. |
| `revoke` | The user's breakpoints that only the host knew came back, and could stop the fleet. | They are left out. |
| `invite`, under a new key | The ticket ended with all others. | It stays, since no revocation under that key can be missing. |

A new key's coordinator now also recovers by itself if the hosts' fleet has never had a breakpoint. No ticket, hit or count is then at stake, so there is nothing to choose.

Under `lull up` the recovery came 1 s after the start, whether or not an agent had called, and then dropped every breakpoint. It now waits up to 10 s for the first.

**Rejected.** Always recovering by itself would end every ticket and count, though the operator may have the newest disk at hand.

**Tests.** TestWhatAnOldDiskConfirmedOutlivesItsRecovery, TestAnOldKeysRevocationsEndNoNewTicket, TestARecoveryThatNobodyAskedForWaitsForALateHost.
