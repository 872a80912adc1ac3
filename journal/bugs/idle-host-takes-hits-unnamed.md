# A lost host was not named if its services had ended

Found by a model tester of hits and counts under faults.

- **How it showed.** Ten hits waited for a reader, their service ended, and the host was lost. `lull hits` had no note.
- **Cause.** A loss was noted only if the host's last report had an armed member.
- **Fix.** Every lost host is noted, once the fleet has had a breakpoint. Its last report proves nothing, since a host that is cut off still arms new members.
- **Cost.** `lull hits` names more hosts, among them some that lost nothing.
- **Test.** `TestEveryLostHostIsNamed`.
