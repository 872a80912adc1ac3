# A coordinator that was absent cannot help to replace a lost leader

- **Found by:** a model tester of the three coordinators.
- **How it shows:** One is away for over 10 s. Another is lost for good before it returns. The two that are left elect nobody.
- **Cause:** The leader took the absent one's vote, so that the others could restart without it. Only a leader gives it back.
- **Tried:** It kept its vote, and an entry of the log told the others' gates not to wait for it. Three rules for its return ran in the gate's simulation, with one old or empty disk at a time. With nobody excused, 20,000 histories were sound.

  | Rule | What the simulation found |
  |---|---|
  | It counts as ever | A leader lacks a committed entry, in history 843 |
  | Its copies count from the entry that ends its absence | The same, in history 1,122 |
  | Only both others can commit that entry, which would not even help | Two leaders in one term, in history 2,886 |

- **Open:** No rule can do it. Say that C is absent, A is down, and B and C confirm a change. Then C is cut off, A returns, and B returns with its disk from before. A and B see just what they would see if C had been destroyed
  and both had restarted, so they go on, and the change is lost with one old disk. The other choice is that no coordinator can restart while one machine is destroyed, which is the commoner fault.
  Nothing confirmed is lost as it is: `--alone` on the one that was never away keeps it all.
- **Test:** `TestAnAbsentMemberCanStandInForALostLeader`, which is expected to fail.
