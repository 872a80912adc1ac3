# A generic result had the compiler's shape for its type, if its call had dropped its dictionary

Found by the test of [indirect-result-shown-as-shape](indirect-result-shown-as-shape.md). After `stepout`, an `*order` was an `unsafe.Pointer` of type `go.shape.*uint8`, though its address was right.
A model tester of the clients met the same in the variables of a generic function that generic code had called.

**Cause.** The optimiser drops a dictionary that the code does not use. lull then takes it from the caller's code, which failed in two cases. Other generic code passes a part of its own dictionary, and no constant.
And for a method with a value receiver, lull did not work out which register has it.

**Fix.** The register comes from the ABI's rules. A load from the caller's own dictionary is followed, if every way to it has the word that the caller was passed, through up to 16 callers.
So is one through a slot that the caller has not written since, which is where a function literal has it.
Asking the DWARF where the caller's dictionary is failed: in optimised code it often does not list one. A result whose dictionary is still not found says `its true type is optimised away`.

**Test.** `TestAGenericResultHasItsTrueTypeWithNoDictionary` and `TestVariablesOfGenericCodeHaveTheirTrueTypesWithNoDictionary` in e2e/stepping.

**Cost.** A few reads for each generic caller.

**Proof of the limit.** Go compiles one body for all pointer type arguments, and only the dictionary says which one a call has. If no register, frame or caller's code still gives that dictionary,
calls with `*order` and `*parcel` leave the same bytes, and a small heap object records no type. lull says so, and shows the address. This does not cover [variables whose dictionary is still there](captured-variable-shown-as-shape.md).
