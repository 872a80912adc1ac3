# `restart` takes a wrapper's Go helper for its program

Open. It is what [restart-waits-only-for-wrapper](restart-waits-only-for-wrapper.md) left.

**How it shows.** A script starts a lasting Go helper, and later its program. `restart` returns once the helper runs, with no member armed.

**Cause.** The oldest Go program of the last launch is taken for the service's. Nothing says which one a script means.

**Why it stays.** Waiting for all that the old copy ran would fail any restart at which a job or an optional helper happened to run. That has not been built. A script that ends with `exec` is affected only if its helper has run for 5 s by then.

**Test.** `TestRestartOfAWrapperWaitsForItsProgramAndNotItsHelper` in e2e/frontend, as an expected failure.
