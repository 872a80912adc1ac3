# What a generic function returned had the compiler's shape for its type

Found by a model tester of the clients.

**How it showed.** After `stepout`, an `*Order` was an `unsafe.Pointer` of type `go.shape.*uint8`.

**Cause.** Results were read by the types of the shared code, with no dictionary.

**Fix.** The dictionary is taken from the call's own code, as it is for a frame that has dropped it.

**What it left.** [indirect-result-shown-as-shape](indirect-result-shown-as-shape.md).

**Test.** `TestAGenericResultHasItsTrueType` in e2e/stepping.

**Cost.** None.
