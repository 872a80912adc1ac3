# `b = 3` in an editor's console set a breakpoint

- **Found by** a model tester of the clients.
- **How it showed.** `b = 3` set a stop in the group "=", and `pause := 1` held the fleet.
- **Cause.** A line that began with a command's name and was no expression was always a command.
- **Fix.** An assignment to a name is never a command. It fails as one to any other name does.
- **Cost.** None.
- **Test.** `TestAVariableWithNoValueStillWinsOverACommand`.
