# An editor's marker moved to the old build's line while the service was down

Found by a model tester of the clients, in a file that had been edited since the build.

At each recheck the adapter took the breakpoint's line in the first build for the editor's, unless a warning said that the files differed. With no members there was no warning.

The marker now moves only as the breakpoint is set, and only if the reader says that it chose another line of the same file.

`TestEditorsMarkerStaysWhileItsServiceIsDown` shows it.

Cost: a pending breakpoint that is later placed on a neighbouring line says so only in its message.
