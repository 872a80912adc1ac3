# A stop that the fourth release had armed delayed requests after the upgrade

- **Found by:** a model tester of the known issues.
- **How it showed:** Each request that passed it stood for 500 ms, though it was listed as not armed.
- **Cause:** The new agent refused the older stub's file, and so never released the threads that it parked.
- **Fix:** The agent takes the triggers off every site in such a file. The index and the start of a site have not moved since.
- **Cost:** The traps stay until the service restarts, so each pass still takes a signal.
- **Test:** `TestAnOlderReleasesBreakpointsAreSilenced`.

**Since then.** Only the last release's running services can be [upgraded](../forward-only.md), so this fix and its test are gone. `TestUpgradeStrandsNoHitOrTrap` keeps a stop of that release armed.
