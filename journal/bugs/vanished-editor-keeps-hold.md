# An editor whose machine left the network held the fleet for minutes

Found by a model tester of the clients, with an editor attached to `lull dap --listen`. The adapter kept the session alive until TCP gave up, after 150 s or more.

The connection now has a keep-alive probe each second. The kernel sends none while data is unacknowledged, so on Linux the adapter also reads `TCP_INFO`, and ends the
session after 7 s with no acknowledgement. `TCP_USER_TIMEOUT` was not used: it counts from the send, which may come seconds into the silence, and it also ends
a connection whose live editor is not reading.

Not fixed: behind an SSH tunnel the adapter's peer is `sshd`, which goes on answering, and the protocol has no request that every editor must answer.
docs/editors.md names the setting of `sshd` that ends such a tunnel. An adapter on macOS or Windows has only the keep-alive.

`TestEditorWhoseMachineFallsSilentLosesItsHold` shows it, with and without an event in flight.

Cost: a break of 7 s in the network ends an editor's session.
