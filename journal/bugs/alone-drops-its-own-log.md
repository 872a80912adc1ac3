# `--alone` lost confirmed changes that its own disk had

- **Found by:** a model tester of the three coordinators.
- **How it showed:** The audit log lacked a confirmed `set`.
- **Cause:** It deleted the log, whose last entries a follower has stored but not yet applied.
- **Fix:** It applies them, in the transaction that begins the era.
- **Cost:** None.
- **Test:** `TestASurvivorKeepsWhatOnlyItsLogHas`.
