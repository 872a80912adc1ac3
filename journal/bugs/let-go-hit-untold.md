# A stop that was let go from the queue was never mentioned to its owner

Found by a model tester of the clients. One user's step ended the pause in which another's hit waited. That user's editor said nothing, and with `--times 1` a prompt waited for ever.

Prompts and editors passed over every hit of the kind `stop`, since they expected to be shown it as a pause.

A session now follows each of its user's stops until it can no longer be shown, and mentions it unless it was. That is done in the client, so it covers every way in which the queue
is dropped, a restart of the coordinator too. `continue` then returns if no breakpoint is left. The hit is still listed as a stop, since it did stop the fleet, and its stack is stored.

`TestHitThatIsLetGoIsToldToItsOwner` shows it.

Cost: one more call for each stop. Stops that the user dismissed from another terminal before this one showed them, or by clearing their breakpoint, are mentioned too.

The first version gave finished stops to every reader of a session's hits, and `TestCrowd` then saw one twice. Only the prompt and the adapter ask for them now.
