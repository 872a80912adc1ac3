# The next leader's audit log lacked a confirmed `continue`

- **Found by:** a model tester of the clients.
- **How it showed:** The leader had a slow disk, and was killed just after the command.
- **Cause:** `pause`, `continue` and steps only posted their entries.
- **Fix:** Their replies wait for the commit, as do those of `snapshot`, `discard` and a session's end. The fleet does not wait.
- **Cost:** With three coordinators, those replies come a commit later.
- **Test:** `TestAContinueIsConfirmedOnlyWithItsAuditEntry`.
