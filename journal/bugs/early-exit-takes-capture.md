# A capture had no stack if its process ended before a late agent had copied it

Found when `TestALeavingHostLeavesItsBuilds` failed once, with its daemons stopped at random for up to 700 ms. The hit is listed, and says "the request went on before it was copied".

**Cause.** The thread's own copy outlasts its process, but an image also needs the collector's counters, which are read from the process.

**Tried.** Making the image without them. `print` then says that a string argument was not captured, so the stub's copy would have to hold more. That was undone.

**Fix.** The agent gives the stub a list of up to 16 pages of globals: the collector's counters, the header of the call records, the module's data and the hash seeds. A thread that copies itself copies those last,
so the counters are no older than the objects. If the process has gone, the image is made from that copy and from the executable, which the agent keeps open. It never mixes the two sources: a process that ends half way is read again from the start.

That failed for position-independent builds, whose types in the file are not relocated, so the walk followed nothing. Such an image now has every page of the thread's copy, up to 448 KB.

**What such an image lacks.** The allocator's records. A pointer that its function is done with is followed only if no collection has begun since, and is otherwise `not captured`.
If the agent ends too, the copy goes with the two of them, and the hit says so.

**Test.** `TestCaptureOutlivesAProcessThatEndsBeforeItsAgentComes` in e2e/sharing. Four tests of where builds are kept had been eased to wait for their hit. They end their member at once again.
