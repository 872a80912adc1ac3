# A host with no session was not named while its datagrams came

Found by a model tester of bad input and guards.

- **How it showed.** A firewall dropped a host's TCP. `lull hits` lacked its hits, with no note.
- **Cause.** The note took a session that had ended for one that stood.
- **Fix.** It asks whether the host is connected, as `lull status` does.
- **Cost.** The note also shows while an agent restarts.
- **Test.** `TestAHostWithNoSessionIsNamedThoughItsClockIsHeard`.
