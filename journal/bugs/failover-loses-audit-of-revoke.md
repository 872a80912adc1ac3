# A revocation that a failover cut short had no audit entry

- **Found by:** a model tester of the operator's tools.
- **How it showed:** The leader was lost while `lull revoke` waited for a silent host. The ticket stayed revoked.
- **Cause:** The entry was written after that wait.
- **Fix:** The revocation and its entry are one commit.
- **Cost:** None.
- **Test:** `TestALeaderThatIsLostAfterARevocationHasAuditedIt`.
