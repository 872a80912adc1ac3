# A condition can read an object that has been freed

Open.

Found by a model while it fixed [condition-reads-old-stack](condition-reads-old-stack.md).

**How it shows.** A condition follows a pointer after its function's last use of it. If a collection has freed the object and its place has been filled again, the condition tests
the new contents, where `print` would say `no longer in use`. Likewise a pointer into a stack that has moved is still followed as it is in a plain build, in the part of
a condition that a reader tests, and inside an object that is itself no longer used.

**Cause.** Neither the stub nor `Test` asks for the proofs in inspect/lifetimes.go.

**Tried.** Only designs were weighed, and none was built. The stub can tell that a collection has begun since the frame did, but not that a caller still holds the object, which is the usual case.
Counting such a pass as a fault would lose right hits in every long-lived frame. Giving it to a reader needs the allocator's records in the copy that it tests,
and makes each pass of such a frame cost a reader's time.

**Test.** `TestAConditionDoesNotReadAFreedObject` in internal/reader/inspect is expected to fail.

**To avoid it.** Put the condition on a line before the pointer's last use, or test a value that is not behind it.
