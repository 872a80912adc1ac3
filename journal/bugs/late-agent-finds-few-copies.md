# An agent that comes late finds only 16 copies

Open. Found by a model reviewer of the tests.

- **How it showed.** Of 40 passes while an agent was stopped, most had no message, or were undecided if their condition needed a reader. Each says why.
- **Cause.** A process has room for 16 copies of its threads. Once those are taken, a place that has under half of them pushes out the oldest, whoever's that is.
- **Tried.** With room for 64 copies, both tests read all 40 passes, in one run. It was not kept: it only moves the limit, raises a member's worst case from 7 MB to 29 MB, and changes a layout that running services have. Reading every pass needs unbounded memory, or threads that wait for a dead agent.
- **Test.** `TestAQuietRunIsReadByAnAgentThatComesLate` and `TestAConditionIsTestedByAnAgentThatComesLate`, whose last checks are expected to fail.
