# An agent whose hits no disk would take grew without limit

Found by a model tester of stored data. With the agent's disk and the coordinator's both full, large captures took the agent past 1 GB in half a minute.

The queue of hits had no limit of bytes, each entry also kept its pass's own copy alive, and every attempt encoded the whole queue as one write. That write could
be larger than the room that was later made for it.

The queue now keeps 128 MB of stacks and messages. Later captures and logpoints are queued without theirs, and say why, so no hit is lost. A write takes about 8 MB.

`TestHitsThatNoDiskTakesHaveBoundedMemory` shows it.

Cost: a disk that is 128 MB behind loses stacks in the same way, even if it is not full.
