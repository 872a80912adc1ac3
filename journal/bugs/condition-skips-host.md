# A change counted the members of a host that had not heard of it as armed

Found by a model tester of the record of requests under faults. With one agent away, `lull condition` said "armed in 1 process" of a member that kept the old condition.
`disable` and `clear` left members trapping, and named none.

The coordinator took a host's last inventory for its answer as long as that had the breakpoint's number.

It now compares the revision that the host has applied. Members of a host that is behind are named as not armed, or after `disable` and `clear` as still armed.
A host that the coordinator has not heard from since it started has no known members, so only the host is named, and not by `clear`.

`TestChangeNamesTheMembersThatLackIt` shows it.

Cost: none.
