# A repeated `continue --stop N` ended a colleague's hold

- **Found by** a model tester of the clients.
- **Showed:** An administrator's second one ended everyone's.
- **Cause:** A pause by hand kept its number when it passed to another user.
- **Fix:** The number changes whenever the first hold ends. The floor also remembers at which stop each user ended a hold of their own.
- **Cost:** An editor is shown the pause again when it passes on.
- **Test:** `testdata/shares.txt` in internal/coordinator/floor.
