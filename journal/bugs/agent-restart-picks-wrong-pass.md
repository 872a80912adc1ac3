# A count picks a later pass while another host's agent is away

Open. Found by a model tester of hits under faults.

- **How it showed.** Passes 3 and 4 ran on a host whose agent was restarting, and 5 and 6 half a second later on another. `--times 4` listed 1, 2, 5 and 6, with no note.
- **Cause.** Near a hit no host has a share. The coordinator asks the other hosts for earlier passes only if the pass at hand is itself late.
- **Fix.** None has been tried. It could also wait for the group's hosts that have no session, or are silent.
- **Test.** `TestAPassWaitsForAHostWhoseAgentIsAway`, which is expected to fail.
