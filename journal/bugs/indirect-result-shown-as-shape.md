# What a generic method returns through an interface has the compiler's shape for its type

Open.

Found while fixing [generic-result-shown-as-shape](generic-result-shown-as-shape.md). After `stepout`, an `*order` was an `unsafe.Pointer` of type `go.shape.*uint8`.

**Cause.** The dictionary is taken from the call's code, and this call has none. Nor has one through a function value, from generic code, or to a value receiver; those have no test.

**Why it stays.** No fix has been tried. The dictionary could be read before the step, where the frame still has it.

**Test.** `TestAGenericResultThroughAnInterfaceHasItsTrueType` in e2e/stepping, as an expected failure.
