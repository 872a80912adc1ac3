# Stops on a thousand machines

## The question

The only run on 1,000 machines was of 6506e16, before the first release. It had [a skew of 20.6 ms, once](scale.md#skew-of-206-ms-once), and the likely cause was mended afterwards.
The simulator now gives 1,000 busy hosts a skew of 14.0 ms and a clock rate of 0.36, and 64 real hosts kept within 14.0 ms too.
But the simulator has no frozen threads, no cost of receiving and no TCP, and one machine cannot hold 10,000 processes. So these are open:

- Does skew stay within 15 ms while the horizon engages, stops the fleet and lifts, when some host is always late?
- How long do the last process's stop and the stack take, and what is the clock's rate while a stop waits?
- Do the services abort more than in a control of equal length?

Only 1,000 machines can say. A few small ones come first, to try the scripts.

A start of 1,000 was refused: no more than 500 could be had. So the same questions go to 500 machines, with ten processes on each host as before.

## The answers, at 12105a0f

[Scale](../docs/scale.md#more-hosts) has the table. All 496 hosts joined within 11 s, and no agent logged a warning.

- **Skew held.** It reached 14.0 ms and no more, over 100 stops, two engagings and two lifts. That is the least skew that fits the samples.
  Around one stop, late samples would also fit 26.5 ms. The 20.6 ms at 999 hosts was of the first kind, and that size is still untried.
- **The clock's rate was 0.31,** and single seconds ranged from 0.15 to 0.45. The simulator gives 0.50 for 250 busy hosts and 0.36 for 1,000, so it is too hopeful.
  With nothing armed, the processes waited over 3 ms for a core 3,800 times a second. The fleet of 999 had 490 such waits, so these machines were much worse.
  The leader's machine also lost 3.3 of its 8 cores to other machines, and every grant begins there. How much each cause took is not known.
- **The last process stopped after 19 ms at the median.** Six stops of 100 took over 50 ms, and the worst 78.
- **Most of a stack's 130 ms is the wait for the stop.** `lull wait` returned 84 ms after the hit at the median, and `lull stack --locals` then took 38.
  A stop is reported once every agent has confirmed it. A stack needs only ten hosts, so it could be read while the others confirm. That was not tried.
- **Aborts were no more than the control's:** one against six, and only the control had an election. The one came 0.3 s after a lift had restored the full rate,
  which led to [the cycles on sixty machines](sixty-machines.md#aborts-after-a-clear).

A lift is dear at this size. It began 3.5 and 4.6 s after `clear`, at a rate of 0.02, and took 2.5 s to reach 1.

With nothing armed, the leader used 0.45 of a core and 495 MB, and its peak was 673 MB. A lone coordinator of 6506e16 had needed 364 MB for twice as many hosts. The growth was not traced.
