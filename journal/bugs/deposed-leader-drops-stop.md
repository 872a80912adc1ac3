# A leader that lost its lead resumed the fleet before the next could keep the stop

- **Found by:** a model tester of the three coordinators.
- **How it showed:** It was cut off from the other coordinators but not from the host. The stop was gone, with no note.
- **Cause:** Every end of a term resumed the fleet.
- **Fix:** A term that ends by itself while it shows a stop leaves the hosts standing.
- **Cost:** If no other leads, they resume up to 2.6 s later.
- **Test:** `TestADeposedLeaderLeavesItsStopToTheNext`.
