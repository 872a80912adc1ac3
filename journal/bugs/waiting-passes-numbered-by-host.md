# Passes that waited to be counted are numbered a host at a time

Open.

Found by a model tester of the operator's tools. With the coordinator stopped and 30 requests sent to two hosts in turn, `--hit-count 15` captured the 24th or 25th, and `--times 15` left out the 7th. The number of hits was right.

A host's report says how many of its passes wait, and not when they came. So the coordinator numbers all of one report before the next.

A fix needs two changes to the protocol, and neither has been made:

- Reports must carry the passes' times, and the coordinator must merge them. A grant is one run of numbers and a counter keeps 1,000 runs, so a long backlog needs another form of grant as well.
- A host must give up its share when it loses the coordinator. Passes within a share never leave their process and have no times, so no merge can place them among another host's waiting ones.

`TestPassesThatWaitedAreNumberedInOrder` is expected to fail.
