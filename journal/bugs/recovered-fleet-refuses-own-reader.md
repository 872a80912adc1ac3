# After a recovery and a login, a coordinator's reader was refused

- **Found by:** a model tester of backups and restores.
- **How it showed:** Each new reader ended with "your ticket was revoked".
- **Cause:** It made itself a user's ticket, and `lull recover` ends all of those.
- **Fix:** It makes the ticket of the coordinator's own home.
- **Cost:** None.
- **Test:** `TestARecoveryEndsNoTicketOfTheCoordinatorsOwnReaders`.
