# A changed hit count picked passes from before the change

- **Found by:** `TestAHitCountThatChangesGoesOnAcrossHosts`, in a whole run and then in one of 30 runs alone. Twenty passes under `== 1` became hits of the later `<= 210`.
- **Cause:** A logpoint's thread no longer waits, so its pass can lie unread in a ring. Each host read those when the change reached it, but by then the coordinator numbered them by the new test.
- **Fix:** Before it stores the change, the coordinator has every host that answers get the verdicts of its passes so far. The passes of a host that is silent for 2 s still meet the new test.
- **Test:** That one.
