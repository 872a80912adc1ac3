# `lull login` replaced an administrator's ticket without a word

- **Found by** a model tester of the clients.
- **Showed:** In the coordinator's home, later commands had only the new user's role.
- **Cause:** A home has one login.
- **Fix:** It says so, and how to get the ticket back. [Refusing](login-disables-coordinators-reader.md) would break a use that works.
- **Cost:** None.
- **Test:** `TestALoginSaysThatItReplacesAnAdministratorsTicket`.
