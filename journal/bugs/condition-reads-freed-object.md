# A condition read an object that had been freed, and did not say so

Found by a model while it fixed [condition-reads-old-stack](condition-reads-old-stack.md).

**How it showed.** A condition follows a pointer after its function's last use of it. If a collection has freed the object and its place has been filled again, the condition tests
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

A third attempt refused each such condition when it is set. That leaves no false hit, but of 701 conditions in six generated programs it refused 152, against 12. All 140 had had the right hits. It was not kept.

**Fix, first part: keep the object while the condition is armed.** This is the second attempt, for one function and for a time. The runtime of a `lull build` has a table of 64 addresses.
Package `trap` fills it with the sites whose conditions have such a pointer, whenever one is armed or disarmed. The collector scans the frames of those functions conservatively.
Each entry names its breakpoint, so a restarted agent reads the table back. A flag in each trigger would have done too, but that changes the layout of the file that running services share with their agent.

**Fix, second part: a label.** An object may have been freed before the breakpoint was set, and a plain build keeps nothing. The verdict stands, so no hit is lost and hit counts stay in the process. But a hit gets a `warning`, and a miss is counted under the same reason.

- In a plain build, every such pointer is labelled. At first it was only after a collection, or if it led to neither the present stack nor a span of objects. That missed a stack of 32 KiB or more, which goes back to the heap as soon as it is left, and soon holds objects.
- In a `lull build`, it is labelled if a collection has begun and ended since the variable's stamp. The same old stack was missed there too, for variables that are not kept. So it is also labelled if it fits the mark of a stack whose memory is in use again, or if the goroutine has left a stack too large for a mark.
- If that test does not fit in the stub beside the condition, every pass is labelled.

Comparing with nil, `len` and `cap` are not labelled.

**Not built.** The label could go for frames that were kept all along, if the runtime noted each cycle in which it scanned a function's frames precisely. But a collection also shrinks stacks, and the marks hold only the last stack of each size. The label covers that too.

**Cost.** While such a condition is armed, whatever its function's frames still point to lives until they return. More right hits have a warning. With nothing armed, the collector makes one more load for each frame; that was not timed. About 155 lines were added, and 35 removed.

**Tests.** In internal/reader/inspect: `TestAConditionDoesNotReadAFreedObject`, `TestObjectsAreKeptOnlyWhileAConditionNeedsThem`, `TestAConditionOnAStackThatNowHoldsObjectsIsRightOrLabelled`,
`TestAConditionThatMayHaveReadAFreedObjectIsLabelled` and `TestAConditionThatMayHaveReadAnOldStackIsLabelled`.
