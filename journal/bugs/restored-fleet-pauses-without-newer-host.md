# A restored fleet paused without a host that had joined since the backup

- **Found by:** a model tester of the operator's tools.
- **How it showed:** That host was cut off, and its service ran on through the pause.
- **Cause:** The coordinator took only the highest ids from another host's roster.
- **Fix:** It also takes the hosts that its own roster has never known. They are silent until they call.
- **Cost:** Such a host that has gone since may need `lull forget`.
- **Test:** `TestARestoredFleetWaitsForAHostThatIsNewerThanItsBackup`.
