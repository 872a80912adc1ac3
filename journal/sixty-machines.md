# A shared fleet on sixty machines

## The question

On one machine, with delay added to lull's own traffic, 250 engineers took snapshots at a clock rate of 0.94 to 1.00.
That fleet has 25 processes at 200 requests/s, and all its hosts share one kernel, one page cache and one clock. So it leaves these open:

- Are snapshots by fork whole within their 80 ms when each of ten callers is on a busy machine of its own, a real round trip away?
- Can three coordinators store two snapshots a second over a real network, while 56 hosts report to them?
- Do forks, captures or waiting stops cause aborts at 20,000 requests/s, against a control of equal length? Do aborts still follow a `clear` by 4 s?
- What is lost when a machine is destroyed, or the leader is killed, in the middle of that?

The smallest fleet that carries 600 processes at 20,000 requests/s has 56 hosts of 4 cores: [39 were too few](scale.md#pitfalls-in-the-tests).
Three coordinators and the driver have a machine each. Six small machines come first, to try the scripts.
