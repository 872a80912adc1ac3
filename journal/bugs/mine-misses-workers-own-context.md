# `--mine` did not fire in a worker whose context has a field before its parent

- **Found by** a model tester of public reports.
- **How it showed.** A pool's job had a context of the program's own, with its parent in a later field, or with a second parent for its values. The pass was undecided, since "no variable on that line has a request's context".
- **Cause.** The stub and the copier took each context's second word for its parent. Only a reader knew types.
- **Fix.** Where that walk finds no request, both go by the runtime's description of the context's type. The copier tries every parent. The stub tries each context's first parent, and then each one's last.
- **Tried.** A full search in the stub, with two levels of branches, passed its 16 KiB of code. The two walks take 3.5 KiB.
- **Not taken.** Leaving each such pass to a reader would copy every colleague's pass in a service that has such a context.
- **Left.** These passes are still counted as undecided: the parent is the middle one of three, is behind an embedded pointer beside other fields, or has an interface type of the program's own, or one merged context needs its first parent and another its last.
- **Cost.** A worker's pass whose context has no request walks that context twice more. The time was not measured.
- **Test.** `TestMineFiresInAWorkerWhoseContextIsTheProgramsOwn` in e2e/finding.
