# An agent kept the symbols of every binary that had ever run

Found by a model tester of scale and failures. Each deploy of a program with 60,000 functions cost the agent 2 MiB for good, though its file was deleted: over 400 MiB after 200 deploys.

**Cause.** What is read from an executable was cached by the file's inode, and that cache dropped nothing until it had 1,024 entries. The trap's table of functions takes 16 bytes for each.

**Fix.** The two large values, that table and the copier's description of a program, are in a `memo.Weak`. It keeps a value while some member points to it, and the last four besides, for a service that restarts.
A bound in bytes was not chosen, since it would drop the tables of running services on a host with many. After 200 deploys the agent had 32 MiB.

**Cost.** Short commands that take turns among more than four Go binaries have their symbols read at each start.

**Test.** `TestSymbolsAreKeptOnlyForProgramsThatRunOrHaveJustRun` in internal/inject/trap.
