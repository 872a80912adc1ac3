# After a lost database, followers and prompts skipped hits that had come late

Found by a model tester of hits and stored data. Three hits waited on a held-up host as the clients started. They were listed later, and never shown.

**Cause.** When the list began again, a client took every hit up to some time for one that it had seen. A late hit is older than that.

**Fix.** The hosts' numbers for their writes survive a lost disk, so a client asks for the last number of each as it starts and after every 5,000 hits, and after a restart skips only the hits at or below those.

**Tests.** TestAPromptShowsLateHitsAfterALostDatabase, TestHitsAreNotShownAgainAfterALostDisk.

**Cost.** One number for each start of each agent, at those moments. Left: a restored order that happens to have the same hit at a client's cursor is not noticed as new.
