# What a generic method returned through an interface had the compiler's shape for its type

Found while fixing [generic-result-shown-as-shape](generic-result-shown-as-shape.md). After `stepout`, an `*order` was an `unsafe.Pointer` of type `go.shape.*uint8`.

**Cause.** The dictionary was taken from the code of the call that the step ended at, and an indirect call has none.

**Fix.** It is read when the step is planned, as for the frame's own variables: from the frame, or else from the call in the wrapper that is still above it.

**Cost.** A few reads for each step in generic code.

**The rest** was fixed in [dropped-dictionary-shows-shape](dropped-dictionary-shows-shape.md).

**Test.** `TestAGenericResultOfAnIndirectCallHasItsTrueType` in e2e/stepping.
