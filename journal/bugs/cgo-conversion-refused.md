# C.int in an expression was not the Go code's C.int

Found by a model that tried what public bug reports of other debuggers describe.

**How it showed.** `granted == C.int(size)`, copied from the stop's line, had "mismatched types". `C.FAST` and `C.GoString(p)` were unknown, and a `*C.char` showed as `*105`.

**Cause.** `C.name` was sought among the C compiler's names. In Go code it means what cgo has declared in the package, such as `_Ctype_int`.

**Fix.** cgo's types, integer constants, variables and `sizeof_` come first. cgo makes a typedef an alias, which Go's DWARF lacks, so the C code's DWARF and a table of the standard ones lead to the type.
`GoString`, `GoStringN` and `GoBytes` are modelled, and a `*C.char` shows its text.

**Test.** TestNamesOfCMeanWhatTheyDoInGoCode in internal/reader/inspect.

**Left.** A macro that is a string or a float, or that the Go code never uses, is in no debug information, and is refused as unknown.
