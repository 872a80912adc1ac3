# A login in a coordinator's home kept its reader from starting again

- **Found by:** a model tester of the operator's tools.
- **How it showed:** After the reader had died, every `lull break` failed with "no reader is running".
- **Cause:** Readers use their home's login, which `lull login` had replaced with a user's.
- **Fix:** In such a home, a reader makes an administrator's ticket from the fleet's key, which is there too.
- **A wrong try:** Refusing that login. `TestListenEverywhereWithAnUnknownHostName` logs in so, and failed.
- **Test:** `TestALoginLeavesACoordinatorsHomeItsReaders`.
