# A founder's snapshots never reached the coordinators that joined it

Found by a model tester of snapshots. The founder restarted while they were being copied. All three were then called ready.

**Cause.** A lone coordinator put nothing in the catalog, so the next leader did not know of its files.

**Fix.** It lists each file with its size and time. Hashes are added once there is a second coordinator, so a lone one spends nothing on them. These entries have a table of their own, since the last release would take them for removals.

**Cost.** One more commit for each snapshot on a lone coordinator, and a listing of its three folders four times a second.

**Test.** `TestAJoinerThatLeadsFetchesWhatTheFounderHadAlone`.
