# A count picked passes too early, with no doubt, after two agents were away

**Open,** and not traced. The judge of [a recorded run](../checker-runs.md#at-d7414503) found it.

**How it showed.** A logpoint with `--hit-count '>= 200'` was set on a group that ran on hosts h13 and h14. Both agents were killed, h14 rebooted, and then both agents were away at once, for 4.5 and 7 s.
As h13's returned, four passes were listed with no `doubt`, though they did not meet the test. By the processes' own clocks, the first was between the 188th and the 191st.
The breakpoint warned only that h14's last passes were unknown and not counted, which would make a pick late and not early.

**Where to look.** Later passes of h14 may have been counted first, so that h13's waiting ones should have been marked as overtaken. Or some passes were counted twice. Neither was checked, and there is no test yet.
