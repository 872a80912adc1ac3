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
