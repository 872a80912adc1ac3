# A generic result has the compiler's shape for its type, if its call has dropped its dictionary

Open.

Found by the test of [indirect-result-shown-as-shape](indirect-result-shown-as-shape.md). After `stepout`, an `*order` is an `unsafe.Pointer` of type `go.shape.*uint8`, though its address is right.

**Cause.** The optimiser drops a dictionary that the code does not use. lull then takes it from the caller's code, which fails in two cases. Other generic code passes a part of its own dictionary, and no constant.
And for a method with a value receiver, lull does not work out which register has it.

**Tried.** Reading the dictionary before the step cured calls through an interface or a function value, but not these. The second case needs the ABI's register for the receiver's type, and the first a proof of what the caller loaded.

**Test.** `TestAGenericResultHasItsTrueTypeWithNoDictionary` in e2e/stepping, as an expected failure.
