# A pass has three outcomes

A pass went through six functions that each returned a bool, and "no" stood for both an answer and an error. So a stop whose condition no
reader could test was thrown away, while a capture with the same condition waited on disk. A reader that could not fetch a binary also read as "no".

`agent/pass` keeps the condition, the request and the count each as yes, no or unknown, and derives the next action from them. Its test walks
every order of faults for every kind of pass, 6,490 runs in 30 ms, and checks that only an answer drops one.

## A pass that can never be tested

| | Why not, or why |
|---|---|
| List it as a hit, with a note | A condition that is rarely true would fill the list with passes that are no hits, and use up `--times`. |
| **Count it under its reason in `lull breakpoints`** | Chosen. Nothing is silent, and nothing is invented. |

A reader that is away is waited for without end. One that fails on a copy gets five attempts, a second apart, since the copies behind it wait.

## Changing a condition

A pass that one condition let through must get the rest of that condition from a reader, and not the rest of the next. So the agent disarmed,
emptied the ring, and armed again, and passes in between were not seen.

| | Why not, or why |
|---|---|
| Compare the hit's time with the change's | The stub reads the clock after it has tested, so a slow thread is taken for a new one. |
| Arm the new one under another id, then disarm the old | A pass in between meets both, and is counted twice. |
| A field in the ring's entry | It changes the layout that running services share. |
| **Four bits of the id that the stub already copies** | Chosen. The trigger is replaced by one store, and the stub is unchanged. Ids end at 67 million. |

The conditions of the last 16 editions lie beside the rings, so that the next agent can read an old hit too.
