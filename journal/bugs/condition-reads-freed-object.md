# A condition could read an object that had been freed

Found by a model while it fixed [condition-reads-old-stack](condition-reads-old-stack.md).

**How it showed.** A condition followed a pointer after its function's last use of it. If a collection had freed the object and its place had been filled again, the condition tested
the new contents, where `print` said `no longer in use`. In a plain build it also followed a pointer into a stack that had moved.

**Cause.** Neither the stub nor `Test` asked for the proofs in inspect/lifetimes.go.

**Fix.** The build's stack maps say which pointers are spent at the breakpoint's line. The stub follows one only if it leads outside the heap, if no collection has ended since the frame began,
or if one has and the object survived it. After that one collection, any other pass is a fault. So is a pass with no such proof, unless the pointer is an argument or a capture:
then the condition gives up, and a reader, who can see that a caller holds the object, tests all of it. `Test` now makes the same proofs as `print`. A comparison with nil needs none.
All of this is bytecode, since the stubs of running services cannot change. For that reason too, the fault shares its counter with a bad address.

Handing every doubtful pass to a reader was weighed, and dropped: each collection would send all the requests under way, and a stop's condition is suspended past 5 passes a second.

**Test.** `TestAConditionDoesNotReadAFreedObject` in internal/reader/inspect, and `TestConditionFollowsASpentPointerOnlyWithProof` in e2e/inspecting.

**Cost.** A pass with no proof is counted and is no hit, though its memory may not have been used again yet. In a plain build that is each pass after the first collection, unless a caller holds the object.
The proof takes 229 of a condition's 1,024 instructions for each spent pointer, so about four fit, and a reader tests the rest. A reader also tests an array of spent pointers with a computed index.
The agent, and not the stub, counts the passes of a condition that may give up. The time was not measured.
