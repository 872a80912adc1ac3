# After an election, a cut-off host's processes were left out with no word

- **Found by:** a model tester of the clients.
- **How it showed:** `goroutines '*'` and `snapshot --group` succeeded without them.
- **Cause:** A term knows only the processes of hosts that have called it.
- **Fix:** Both name each host of the stored roster that has not, and so does the error for a group that seems to have no members.
- **Cost:** The note also names hosts that have no member of the group.
- **Test:** `TestANewLeaderNamesTheHostsWhoseProcessesItLacks`.
