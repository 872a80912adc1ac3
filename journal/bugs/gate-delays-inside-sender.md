# A sender inside the fleet waits at the gate, and can time out

Found by the outside checker. A request missed its deadline of 1 s before it reached its first handler. Its sender in the fleet had just added a tag for the first time, and an agent was killed during the wait.
A later run on two busy cores needed no fault: the first tagged request reached its handler after 1.18 s.

**Cause.** A stop with `--mine` or `--trace` engages the horizon only when its request comes, and [that request waits meanwhile](../gate.md#the-wait). The fleet's clock cannot be held until then, so the sender's deadline runs.
In the simulator the wait is 79 ms of fleet time on one machine, 524 to 774 ms on twelve, and 1.8 to 2.7 s with far hosts.

| Option | Its weakness |
|---|---|
| Stay engaged for the tags that senders in the fleet have added | [Built](../gate.md#senders-inside-the-fleet). It cannot know of a tag's first use, or of a trace id. |
| Let a request from `lull build` go after a fixed time | Engaging takes over 500 ms on separate machines, and deadlines of 100 to 200 ms are common. A bound that protects those turns every such stop into a capture, even if its sender has no deadline. Not built. |
| Let it go at half of its sender's deadline | This would cost no stop that works now. But an HTTP request carries no deadline, so the token and each client's hooks would have to. Not built. |
| Keep the horizon engaged while any such stop waits | That is what the gate replaced. The clock ran at 0.69 on 60 machines, for everyone. |

Only the last helps a sender that is a proxy, a plain build or in another language. Its request has no token, and so looks like one from outside.

**Fix.** The last option. The gate is deleted, and every stopping breakpoint keeps the horizon engaged until it is cleared.

**Cost.** While a `--mine` or `--trace` stop waits, a far fleet's clock is as slow as under any other stop, and no lag is repaid. Snapshots with no pause still cost nothing.
The daemons' protocol is now 8. Programs need no new build, since their fields kept their places.

**Test.** `TestAServiceThatAddsATagForTheFirstTimeKeepsItsDeadline` and `TestOnlyAStopForOnesOwnRequestsKeepsTheHorizonEngaged`.
