# Passes that waited on an agent's disk went with it in silence

Found by a model tester of stored data. The coordinator was away, ten passes of `--hit-count 5` waited to be counted, and the agent lost its database. The breakpoint showed no hit and no warning.

Such passes, and those that wait for a reader, leave their ring once they are on the disk, and nobody else has them.

A pass that waits to be counted now keeps its place in the ring too, and an agent with an empty disk takes it from there, without its stack. It gives that place up if its
process ends, or once it holds up 4,096 entries, since other breakpoints need the room.

For those, and for the passes that wait for a reader, the agent keeps beside the services, in `/dev/shm`, how many passes have ever been stored and how many of each breakpoint wait. A disk that has seen fewer is old
or empty. The passes are then counted as skipped, and `lull breakpoints` gives the reason.

`TestPassesThatWaitedOnALostDiskAreOwnedUpTo` shows it.

Cost: one small write to `/dev/shm`, at most ten times a second while passes wait. An agent that is killed and also loses its disk does not own up to its last 100 ms.
