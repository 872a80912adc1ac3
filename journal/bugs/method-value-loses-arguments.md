# A method that was inlined into a wrapper had no arguments

Found by a model tester of public reports.

**How it showed.** A handler that made no call was registered as a method value. In a `lull build`, its receiver and request were "optimised away", though Delve read them. So were those of a value's method that was called through a pointer, and of a promoted method.

**Cause.** The compiler inlines such a method into its own wrapper, kept variables and all, and stores the arguments on the wrapper's line. The reader distrusts a slot that the frame's own line has already stored to, and took the wrapper's line for that. It also took an argument with no pointers for unstored until its address had been kept, which holds only for a call that is not inlined.

**Fix.** A store to an argument from outside the inlined call is its passing. The first guess, that `lull build` had left the method alone as a small one, was wrong: the disassembly had all its slots.

**Cost.** None: three lines.

**Test.** `TestAMethodThatIsInlinedInAWrapperHasItsArguments` in internal/reader/inspect.
