# A colleague's snapshot prolonged a captured request

Found by a model tester of many users on one fleet. With a caller's agent stalled, its reply waited as long as a snapshot's may.

**Cause.** The snapshot's deadline was one word for the whole process.

**Fix.** A hold says by its value whether that deadline is for it.

**Cost.** A service must be built again to get this.

**Test.** `TestOneRequestsLongHoldProlongsNoOthers`.
