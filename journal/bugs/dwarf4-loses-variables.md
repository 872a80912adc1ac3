# With DWARF 4, variables were called optimised away

Found by a model that tried what public bug reports of other debuggers describe.

**How it showed.** Under `GOEXPERIMENT=nodwarf5`, which packagers set, nearly every variable was "optimised away", in every kind of build.

**Cause.** Only `.debug_loclists` was loaded. DWARF 4 has its location lists in `.debug_loc`, in another form, so each list was empty.

**Fix.** Each unit's own version chooses the section and the parser, since C code may have DWARF 5 in the same binary.

**Test.** TestVariablesAreReadFromDWARF4 in internal/reader/inspect.
