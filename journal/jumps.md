# Where the largest jumps come from

## The problem

At 600 processes on 32 cores, b451e66 had largest jumps of 3.3, 5.4 and 15.9 ms, where 8092e76 had 1.8 to 4.2. The promise is 5. The first guess was that the clock rises too fast after a thaw.

## What was measured

`go run ./bench --size 600 --rate 2000 --hosts 24 --rounds 0 --pause 100ms`, with a checker that split each jump at its host's held clock.

In three runs of 30 stops on a noisy machine, the worst jumps were 22.7, 17.5 and 9.5 ms. In the 45 that were listed, the part after a real pause was never over 0.9 ms. The rest came **before the hold**:
that process had taken no sample for 5 to 27 ms when the clock stopped. Those with a larger part after were at waits at the ceiling of 5 to 16 ms, which the checker counts as pauses.

Two runs of 20 stops on a quieter machine also took the longest wait that was under way at a moment with no pause, 80 and 120 ms before each hit.

| The worst of 600 processes, ms | Mean | Most | Over 5 |
|---|---|---|---|
| Jump at a pause | 2.3; 2.9 | 4.3; 11.8 | 2 of 40 |
| Its part after the resume | 1.0; 1.1 | 3.6; 3.1 | none |
| Wait at a moment with no pause | 0.4 to 1.3 | 12.9; 3.4 | 1 of 80 |

Away from pauses, processes waited up to 30 and 17 ms for a core.

## Conclusion

The guess was wrong. A large jump is a wait for a core that had begun before the hit, and lull cannot take back time that other processes have read. 8092e76 hid a third of each such wait, since its clock ran at 0.60 to 0.67 while armed.
Nothing was changed. These runs are too few to say whether arming, which comes just before each hit here, makes such waits more common.

Shortening the rise after `continue` from 75 to 28 ms was not built. The part after a resume already reaches 3.6 ms, and a thread would then see 5 ms after a wait of 25 ms, where it now takes 51.

## The sixth release

The same command ran with `--stops 20`, eleven times for each commit, in turn, on machines of 32 threads with no other work. These are each run's figures, in ms, in order.

| | 271bf329 | 5ab259ac |
|---|---|---|
| Largest jump | 17.7, 6.4, 14.9, 9.0, 3.9, 5.9, 8.0, 3.8, 7.2, 5.8, 5.5 | 32.7, 22.4, 10.4, 19.9, 16.1, 12.7, 5.2, 8.5, 21.0, 4.3, 3.2 |
| CPU seconds that the machine waited for its host | 43, 5, 16, 7, 4, 5, 1, 2, 23, 2, 2 | 6, 9, 8, 8, 24, 4, 1, 3, 14, 1, 1 |
| Hit to stack, median | 80, 55, 57, 68, 51, 56, 51, 54, 66, 51, 51 | 80, 81, 75, 73, 79, 72, 64, 73, 78, 65, 65 |

No service noticed a pause. The first three runs' waits include a test of throughput.
The newer commit's jumps were larger in seven pairs. In the last two, which were among the quietest, they were under 5 ms. A stack takes it about 14 ms longer on a quiet machine.

The checker counted more pauses than there were stops in nine of its runs, against three. The last three pairs also listed their pauses. The five extra ones there lasted 7 to 9 ms, and four came while the first breakpoint was being set.
So the whole fleet sometimes stands still for a moment, in both releases. Which fix makes that more common, or slows the stack, was not found.

## A smaller fleet's first breakpoint

170 processes on eight hosts took about half of eight or nine cores. Each run set one breakpoint that never hits. The commits took turns.

| | Series | Runs | With a pause that nobody asked for | Gaps of over 10 ms in 1.5 s, median | Longest gap, ms: median and most |
|---|---|---|---|---|---|
| 271bf329 | 1; 2 | 18; 16 | 0; 3 | 6; 12 | 20, 48; 21, 52 |
| c9f43fae | 1; 2; 3 | 18; 16; 12 | 5; 4; 5 | 9; 42; 22 | 23, 38; 33, 57; 27, 80 |
| c9f43fae without the shorter period of 962acc42 | 2; 3 | 16; 12 | 5; 5 | 12; 30 | 22, 65; 37, 59 |

No service noticed anything in the 108 runs. The extra pauses came 0.3 to 0.9 s after the `break` began.
One profile of each commit had lull's daemons at 3.4 to 3.5 s of CPU time in 1.2 s, mostly for sending, storing and loading builds. For about half a second, that leaves under one core idle.

The newer commit does look worse, but these runs vary too much to prove it. The guess that [more grants in a slowed fleet](bugs/slowed-fleet-passes-tolerance.md) are the cause was not borne out. Nothing was changed.

## The crawl

When a grant was late, every clock stopped dead at its ceiling and every reader of it blocked. A wait of under 40 ms got no ramp, so 600 processes woke together on a clock at full rate, and the last to get a core saw a jump of up to 24 ms.
Those were the pauses that nobody had asked for.

A clock now takes the last 0.25 ms under its ceiling at 1/512 of the rate, which lasts 128 ms. Services run on meanwhile, so nothing piles up. A longer wait counts as a stall, and has a ramp. The curve is nowhere higher than before, so the bound on skew is untouched.

A prototype was measured at 600 processes on a machine that its host often took cores from, three runs each:

| | Largest jump, ms | Unasked pauses | CPU seconds stolen |
|---|---|---|---|
| Before | 32.1, 4.1, 18.9 | 8, 0, 1 | 69, 0, 0 |
| With the crawl | 11.3, 10.4, 5.4 | 0, 3, 0 | 110, 133, 27 |

So it removes one harm, and does not reach 5 ms alone. What is left began before the hit: a process was already waiting for a core. With no lull at all, some process was over 5 ms late at 2.5 to 42% of all moments on those machines.

**Settling** was tried with it, and left out. A stop would freeze each process only once none of its threads was runnable, which gave jumps of 0.1 to 0.4 ms. But the process has the same wait, only just before the pause, and the stop takes 10 ms longer.
