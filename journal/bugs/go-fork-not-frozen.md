# A fork of a Go service ran through pauses

Found by a model tester of what lull does inside a service. C code in a Go program forked a worker, which went on writing in a pause, and nothing named it.

**Cause.** A pause searches for forks only once the host has run a program that is not in Go.

**Fix.** In a Go program, the C library's forks and a fork by number now pass through a hook, which turns the search on before the fork is made. A Go program that has
a C library linked in statically turns it on by starting. Turning it on for every program with cgo would have made most fleets pay, since `net` uses cgo by default.

**Test.** `TestForksOfAGoProgramAreFrozen` in `e2e/adopt`.

**Cost.** Two more comparisons in each system call of Go's `syscall` package. Not measured. A fork by the C library's `syscall()`, or by assembly, is still not noticed.
