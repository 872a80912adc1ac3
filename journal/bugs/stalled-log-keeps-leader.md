# A leader whose log file was on its stalled disk kept the lead

- **Found by:** a model tester of the promises under faults.
- **How it showed:** Every change hung.
- **Cause:** It logged the stall before it fell silent.
- **Fix:** It falls silent first.
- **Cost:** None.
- **Test:** `TestAMemberFallsSilentThoughItsOwnLogStallsToo`.
