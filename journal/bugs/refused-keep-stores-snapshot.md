# A `continue --keep` that was refused stored a snapshot

- **Found by** a model tester of the clients.
- **Showed:** It copied the whole fleet in a colleague's pause.
- **Cause:** A pause by hand was kept before anything checked whose it was.
- **Fix:** That is checked first.
- **Cost:** None.
- **Test:** `TestAKeepThatIsRefusedStoresNothing`.
