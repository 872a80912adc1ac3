# What a generic function returned had the compiler's shape for its type

Found by a model tester of the clients.

**How it showed.** After `stepout`, an `*Order` was an `unsafe.Pointer` of type `go.shape.*uint8`.

**Cause.** Results were read by the types of the shared code, with no dictionary.

**Fix.** The dictionary is taken from the call's own code, as it is for a frame that has dropped it.

**What is left.** The shape is still shown if the call has no constant dictionary: through an interface or a function value, from other generic code, or for a method with a value receiver.

**Test.** `TestAGenericResultHasItsTrueType` in e2e/stepping.

**Cost.** None.
