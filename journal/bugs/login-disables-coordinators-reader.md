# A login in a coordinator's home kept its reader from starting again

- **Found by:** a model tester of the operator's tools.
- **How it showed:** After the reader had died, every `lull break` failed with "no reader is running".
- **Cause:** Readers use their home's login, which `lull login` had replaced with a user's.
- **Fix:** While a coordinator runs there, the login is refused unless it is an administrator's of that fleet. A ticket of its own for the child would not have helped a reader that systemd runs in that home.
- **Cost:** Such a user needs another `LULL_HOME`. The coordinator's next start would have ended their login anyway.
- **Test:** `TestALoginLeavesACoordinatorsHomeItsReaders`.
