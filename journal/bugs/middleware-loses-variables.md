# A middleware's literal lost its variables

Found by a model tester of real work on Thanos and rqlite.

**How it showed.** In `func mw(next) Handler { return HandlerFunc(func(w, r) {...}) }`, the literal's variables were `optimised away`, though it takes a request.

**Cause.** `lull build` left a whole declaration alone if its function could be inlined, with the literals in it.

**Fix.** Each literal is judged by itself. It came with [the kept variables](../kept-variables.md).

**Test.** `TestArgumentsAndCapturesMatchTheirRecordOnEntry` in internal/reader/inspect has the shape, and bounds the refusals. It was written after this fix.

**Cost.** Not measured apart.
