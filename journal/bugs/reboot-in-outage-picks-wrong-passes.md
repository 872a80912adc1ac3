# A count put a rebooted host's passes after all others

Found by a model tester of hits under faults.

- **How it showed.** 14 passes alternated between two hosts while the coordinator was away, and one host rebooted. `--hit-count '<= 6'` listed 1, 2, 5, 6, 9 and 10.
- **Cause.** That host's passes waited on its disk for a reader. The new agent looked only at those that waited for a number, and so reported that it had none.
- **Fix.** It also looks at the reader's queue, after a restart too. Until all passes from before a reboot have new places, other hosts' passes wait, even misses. A first attempt, which only counted the other queue, changed nothing.
- **Cost.** With no reader, the other hosts wait for 15 s, as for any pass that is held up.
- **Test.** `TestANewAgentTellsOfPassesThatWaitForAReader`.
