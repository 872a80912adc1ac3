# After `lull recover`, coordinators that had been lost deposed the working one

- **Found by:** a model tester of backups and restores.
- **How it showed:** It set its database aside when the two returned.
- **Cause:** Its era was lost with its database, and a recovery began none.
- **Fix:** A lone coordinator's recovery begins an era. It opens its files again to take that up, but only when another coordinator calls, so that the command's reply is not cut.
- **Cost:** That first call ends any pause.
- **Test:** `TestMembersLostBeforeARecoveryGiveWay`.
