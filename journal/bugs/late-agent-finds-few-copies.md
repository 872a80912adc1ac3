# An agent that comes late finds only 16 copies

Open. Found by a model reviewer of the tests.

- **How it showed.** Of 40 passes while an agent was stopped, most had no message, or were undecided if their condition needed a reader. Each says why.
- **Cause.** A process has room for 16 copies of its threads. Once those are taken, a place that has under half of them pushes out the oldest, whoever's that is.
- **Fix.** None has been tried. More room costs every member memory, and only moves the limit.
- **Test.** `TestAQuietRunIsReadByAnAgentThatComesLate` and `TestAConditionIsTestedByAnAgentThatComesLate`, whose last checks are expected to fail.
