# The stop of a crashed editor, or of a prompt that lost its terminal, was not kept

Found by a model tester of the clients. The fleet resumed with "its prompt or editor was closed", and no snapshot.

The adapter and the prompt said the same goodbye however they ended, and only a session that timed out had its stop kept.

The goodbye now says whether the user asked for it. Only `disconnect`, `exit`, Ctrl-D and the end of a script count as asking. A signal, a broken connection
and a terminal that cannot be read do not.

`TestStopIsKeptOnlyIfItsClientVanishes` shows it.

Cost: such a client holds the fleet for up to 1.5 s longer, and leaves a snapshot.
