# A short loop that ran each second kept the fleet at half speed

Found by a model tester of the erasing of bursts. A capture that was never true sat in a loop of 7,000 passes. Other hosts lost 22 s in 40.

**Cause.** The brake stays on for 3 s after each burst, and only the burst itself was taken from the host's budget.

**Fix.** The time under the brake between and after bursts is taken from it too.

**Cost.** Such a loop sees the time of its traps after about 8 s, as one does [once the budget is used up](long-burst-is-felt.md).

**Test.** `TestShortBurstsThatRepeatDoNotKeepTheBrakeOn` in internal/agent/hotline.
