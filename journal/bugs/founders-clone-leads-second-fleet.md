# A copy of the founder's home led a second fleet

- **Found by:** a model tester of the three coordinators.
- **How it showed:** It ignored its ticket, and confirmed a revocation that the real fleet never had.
- **Cause:** Only an empty state joined.
- **Fix:** A lone state that was written at another address waits, if its ticket names another coordinator. Once that answers, it sets the state aside and joins.
- **Cost:** A lone coordinator that has really moved must start once without its old ticket.
- **Test:** `TestACopyOfTheFoundersHomeJoinsIt`.
