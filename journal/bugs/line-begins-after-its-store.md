# A breakpoint showed a variable as its own line leaves it

Fixed.

Found by the generated program of seed 9448686042, in the default build. At `result -= v190`, `result` had already been lowered.

**Cause.** The compiler made one subtraction in the variable's slot, and put the line's statement mark three instructions later, on the flag of a `defer`. Only calls, branches and stores outside the frame move a breakpoint ahead of its mark.

| Option | Result |
|---|---|
| Move the breakpoint ahead of any store to a slot | Not built. A spill looks the same, so this would be one more rule about the optimiser, and would move steps too. |
| Refuse a kept variable that the frame's own line has just stored | Taken. A later line's store was already refused so. A line that declares the variable, or heads its loop, is exempt. |

**Test.** `TestAStoreAheadOfItsLinesMarkMatchesItsRecord`.
