# A coordinator's ticket cannot be revoked

- **Found by:** reading. It follows from the design.
- **How it shows:** Whoever has once had a ticket from `lull invite --coordinator` keeps full access to the fleet.
- **Cause:** The ticket yields the fleet's key, from which every other ticket is made, and with which coordinators prove who they are.
- **Open:** Nothing was built. A serial in the ticket would stop only one that has never been used, and `lull revoke` would then confirm what it cannot know: the key's holder can make a ticket with any serial.
  A true revocation needs a new key, and so a new ticket for every host and user. That is the same as founding a new fleet.
- **Test:** `TestACoordinatorsTicketCanBeRevoked`, which is expected to fail.
