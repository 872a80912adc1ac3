# `lull build` changes the result of an expression whose order Go leaves open

A [stated limit](../../docs/limits.md).

Found by a model tester of the clients.

**How it shows.** With `v := T{1, 2}` and `g := func() int { v.a = 9; return 0 }`, `fmt.Sprint(v, g())` gives `{1 2} 0` in a plain build, and `{9 2} 0` in a `lull build`.
The language allows both. Of 196 such expressions, `lull build` changed 18: each puts a small struct or a pointer in an interface, and then calls a literal that assigns it.
`--debug-main` changed 39, and gave the same 196 results as `go build -gcflags='-N -l'`.

**Cause.** The compiler copies such an operand before the statement's calls if nothing takes its address, and otherwise reads it after them (`addrTemp`, in its `walk/order.go`).
In a plain build the literal is inlined and dropped, so nothing does. `lull build` takes the address to pin the variable, and keeps the literal, which captures it by address.

**Tried.** Leaving the variable, the literal and the variable that holds it unedited, where one statement reads the first and then calls the literal. All 196 then agreed in the default build. It was taken out, for two reasons:

- In a function that takes a context, all of whose variables are promised, `v`, `g` and the literal's own variable were `optimised away` at each of four lines.
- Two more programs still differed: one calls `g` through a second literal, and in the other a second literal only reads `v`. Any literal that is kept takes the address.

It also does nothing for `--debug-main`. Rewriting the statement to read `v` first would need to know whether a plain build inlines every such literal, which takes a second compile. That was not built.

**Proof that it is no breach.** The specification's "Order of evaluation" orders only calls, receives and logical operations. Of `x := []int{a, f()}` it says that "evaluation order between a and f() is not specified".
Nor does `go build` keep to one order: the test's program prints 1 from `go run`, and 9 from `go run -gcflags=-l` (Go 1.26.8). So there is no one plain result to keep.

**Tests.** `TestAnOpenOrderGivesOneOfTheResultsThatGoAllows` and `TestACallInAStatementOfItsOwnSettlesTheOrder`, in internal/weave.

**To avoid it.** Call the literal in a statement of its own. A plain build's result also changes once the literal is too large to inline.
