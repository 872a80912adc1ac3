# An old coordinator took a restored fleet back to before the restore

- **Found by:** a model tester of the operator's tools.
- **How it showed:** After `--alone`, an old member and an empty one elected the old one. The survivor set its newer database aside.
- **Cause:** Nothing between coordinators said which history a term or an index belonged to.
- **Fix:** Each restore and `--alone` begins an era, which the state and the log store, and every call names. A member that hears of a later era sets its state aside and joins anew. A restore would thus overrule a working fleet, so it first listens for a leader that misses this address, and refuses if there is one. The era travels as the call's session, so that coordinators can still be upgraded one at a time.
- **Cost:** A restore with `--listen` takes 1.2 s longer. Restores by earlier releases [began no era](earlier-restore-began-no-era.md).
- **Test:** `TestMembersOfAnEarlierEraGiveWay`, `TestARestoreInALostMembersPlaceIsRefusedWhileTheOthersLead`, `TestEveryChangeOfCoordinatorsOutlivesAFault`.
