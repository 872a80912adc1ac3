# `restart` takes a wrapper's Go helper for its program

It is what [restart-waits-only-for-wrapper](restart-waits-only-for-wrapper.md) left.

**How it showed.** A script started a lasting Go helper, and later its program. `restart` returned once the helper ran, with no member armed.

**Cause.** The oldest Go program of the last launch was taken for the service's. Nothing says which one a script means.

**Fix.** `restart` waits for each Go program that the old copy began in its first 30 s and still ran, but for those that another of them started. One of a new name that has run for 5 s stands for one that is missing.
A Go program that replaces the script still ends the wait at once.
At first it waited for as many copies of each as before, and a model tester found that fewer workers then failed it. One copy is enough.

**Cost.** If the new script leaves out one of those programs, and does not end with `exec`, `restart` fails after 30 s and names it. The service is left running, and the group's later members are not restarted.

**Tests.** `TestRestartOfAWrapperWaitsForItsProgramAndNotItsHelper` and the two after it in e2e/frontend.
