# Once the key had been replaced, idle hosts did not restore a lost database

Found by a model tester of the operator's tools. With the current key and no running service, breakpoints, hits and revocations did not come back.

**Cause.** A fleet keeps the name of its first key, and blank orders take that of the present one. Only a host with services could make the coordinator take over a fleet of another name.

**Fix.** After a lost database, so can any host whose ticket is from before the loss.

**Cost.** None.

**Test.** TestAnIdleHostBringsBackAFleetWhoseKeyWasOnceReplaced in e2e/sharing.
