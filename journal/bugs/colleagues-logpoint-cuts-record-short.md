# A slow clock cut a record short

Found by a model tester of many users on one fleet. A colleague's logpoints had slowed it to a quarter.

**Cause.** A recorded step had 5 s of real time.

**Fix.** Those begin again whenever the clock has advanced, so they bound only a stall.

**Cost.** Such a step may take longer in real time.

**Test.** `TestARecordedStepLastsAsLongAsTheClockAdvances`.
