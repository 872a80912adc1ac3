# A coordinator of the first release looked like a network fault

Found by a model tester of the operator's tools. A new agent or client waited 10 s, and reported silence.

**Cause.** The client offered HTTP in the handshake so as to tell such a server, and never looked at what was agreed.

**Fix.** It does, and says at once that the server is older.

**Test.** TestAServerThatOnlySpeaksHTTPIsCalledOlder.

**Cost.** None.
