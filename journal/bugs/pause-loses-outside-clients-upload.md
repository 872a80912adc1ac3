# A pause lost the upload of a client outside the fleet

Found by a model tester of the known bugs. The client had closed with no error. After a pause of 10 s the receiver got a reset.

**Cause.** A sender that no host could see counted as open.

**Fix.** It counts as closed, so the stop is kept as a snapshot and the pause ends. Only a connection whose window is shut is judged.

**Cost.** An outside client that is still open also ends a pause, once it has no room. With an agent that is not root, that is after about 128 KiB on a new connection.

**Test.** `TestASenderIsJudgedThroughTranslatedAddresses`.
