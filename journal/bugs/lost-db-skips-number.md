# A number that was on its way when the database was lost was skipped

Found by a model tester of the core. `--times 3` gave two hits, and stayed armed for good.

**Cause.** One host's answer never arrived, while another host had heard the total that included it. The rebuilt count began at that total, and numbered the first host's pass again.

**Fix.** A total comes with the numbers in it that their hosts have not confirmed. A restarted coordinator gets those back, and sends each again if its host still lacks it.

**Wrong guess.** Owing a hit for each one that the list lacks would give too many, since hits of a host that has left are also lost with the database.

**Test.** TestANumberThatWasOnItsWayOutlivesTheDatabase.

**Cost.** Each answer grows by one span for every other host with an answer under way. Not measured. The spans are in the agents' memory, so one that restarts at that moment forgets them.
