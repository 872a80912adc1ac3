# Closing one prompt ended the hold that its user's other client had been granted

Found by a model tester of the clients. One prompt ran `hold`, a second `hold 30m`; when the first exited, the fleet ran under the second.

A user had one hold, which remembered only the session that took it first. Showing a hit replaced that session with the hit's.

A hold now has a claim, with its own end, for each client that paused, stepped or owns the hit. It lasts while any claim does, and a step carries them all over.
`continue` still ends the user's whole hold. A client that merely shows its user's stop gets no claim, or an idle prompt would keep the fleet paused after an editor had left.
So an editor that is restarted after its adapter was killed still sees that stop end, and kept, when the old session times out.

`internal/coordinator/floor/testdata/clients.txt` and `TestClosedPromptLeavesItsUsersOtherHold` show it.

Cost: one client's short `pause --for` no longer shortens another client's hold.
