# Hits that waited in a ring were dated early

Found by a model tester of hits under faults.

- **How it showed.** One host's hits were 1.26 s early, shortly before its agent restarted. Waiting passes are numbered by those times.
- **Cause.** A ring has real times. The clock's past was only in the agent's memory, and only for some seconds. An older pass was dated early by every pause since.
- **Fix.** The clock's page keeps the last 240 corners of its curve, to within 0.5 ms.
- **Cost.** A few divisions for each write of the clock. The page has the same size, and stubs read none of this. A pass that waits in its ring for more corners than that is still dated from the oldest.
- **Test.** `TestThePastOutlivesItsAgentAndManyWrites`, which was wrong by 95 s before.
