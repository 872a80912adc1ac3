# A revocation that a failover cut short had no audit entry

- **Found by:** a model tester of the operator's tools.
- **How it showed:** The leader was lost while `lull revoke` waited for a silent host. The ticket stayed revoked.
- **Cause:** The entry was written after that wait.
- **Fix:** It is written straight after the revocation. A failover between those two commits still loses it, and the command then fails.
- **Cost:** None.
- **Test:** `TestALeaderThatIsLostAfterARevocationHasAuditedIt`, which is expected to fail.
