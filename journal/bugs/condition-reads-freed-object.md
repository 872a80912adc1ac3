# A condition read an object that had been freed, and did not say so

Found by a model while it fixed [condition-reads-old-stack](condition-reads-old-stack.md).

**How it shows.** A condition follows a pointer after its function's last use of it. If a collection has freed the object and its place has been filled again, the condition tests
the new contents, where `print` would say `no longer in use`. Likewise a pointer into a stack that has moved is still followed as it is in a plain build, and in the part of
a condition that a reader tests.

**Cause.** Neither the stub nor `Test` asks for the proofs in inspect/lifetimes.go.

**Tried.** A fix was built, and undone. The stub followed a spent pointer only if no collection had ended since the frame began, or one had and the object had survived it. With no such proof, an argument's pass went
to a reader, who can see that a caller holds the object, and any other counted as a fault. `Test` made the same proofs as `print`. No wrong answer was left in its tests, but a model tester of the clients found it worse than the bug:

- Slow requests lost every hit. With a handler that waited 200 ms and a collection every 80 ms, `r.URL.Path == "/p3"` on its last line had 0 hits of 10, against 10 without the fix. A reader saved none, as net/http holds
  `r` only through the heap. As a stop, the condition was suspended. A plain build lost every such pass after its first collection.
- A hit count with such a condition was left to the agent, since the stub would have numbered the passes that it gave up. 100,000 passes took 3.1 s against 0.21 s, and passes were skipped.

So proofs after the fact are too seldom to be had.

A second attempt kept such objects alive: a hook in `scanframeworker` had the collector scan the program's own frames conservatively, as it does a preempted one. The test below then passed.
But `TestKeptVariablesKeepNoGarbage` failed: three buffers of 32 MiB that a plain build frees were kept, so the service would notice. It was not landed.
What is left to try is to do that only in a function with such a condition, while it is armed. That needs a table that the agent writes into the runtime, and would help neither a plain build nor a frame whose object was freed before the breakpoint was set.

A third attempt refused each such condition when it is set. That leaves no false hit, but of 701 conditions in six generated programs it refused 152, against 12. All 140 had had the right hits. It was not kept.

**Fix: a label.** The verdict stands, so no hit is lost and hit counts stay in the process. When a breakpoint is set, the reader finds the condition's variables that have a pointer which the collector may have passed over.
For those, the stub tests whether a collection has begun and ended since the variable's stamp; in a plain build, whether any has begun. If so, a hit gets a `warning`, and a miss is counted under the same reason.
That covers the part that a reader tests too. The test is three loads, and conditions with no such pointer have none.

The label errs towards doubt. It does not ask whether a caller still holds the object, nor whether the condition ended before it reached the pointer. Comparing with nil, `len` and `cap` are not labelled.
In a plain build, a pointer that leads to neither the present stack nor a span of objects is labelled too, since it may be into a stack that the goroutine has left. That misses an old stack that the heap has since given to objects, before the first collection.

**Tests.** `TestAConditionThatMayHaveReadAFreedObjectIsLabelled` and `TestAConditionThatMayHaveReadAnOldStackIsLabelled` in internal/reader/inspect.
`TestAConditionDoesNotReadAFreedObject` wants no false hit at all, and is expected to fail.

**To avoid the label.** Put the condition on a line before the pointer's last use, or test a value that is not behind it.
