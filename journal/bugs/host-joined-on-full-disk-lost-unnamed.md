# A host that joined and was lost while a lone coordinator's disk was full left no sign

- **Found by:** a model tester of hits under faults.
- **How it showed:** After the coordinator's restart, `lull hits` listed 101 of 601 hits, with no note.
- **Cause:** Losses were [found by comparing two rosters](full-disk-restart-forgets-lost-host.md), and that host was on neither.
- **Fix:** Its id still shows in the other hosts' orders. `lull hits` now says that a host of unknown name was lost.
- **Cost:** It says so too if that host left in good order.
- **Left:** No disk has the name. Hosts would have to keep the list of losses, which changes the protocol.
- **Test:** `TestAHostThatJoinedAndWasLostOnAFullDiskIsToldOfAfterARestart`.
