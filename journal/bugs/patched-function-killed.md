# A breakpoint killed a service that had patched its own code

Found by a model tester of public bug reports. A program had replaced a small function with gomonkey. A breakpoint there said "armed", and the next call died of a fault.

**Cause.** lull took an instruction's bytes from the build, and wrote a trap or that first byte without looking at what the process had there. The trap landed inside the patch's 12-byte jump.

**Fix.** Before each write, lull reads the instruction and up to 16 bytes before it. If they are not the build's, but for traps, arming is refused, and clearing or adopting writes nothing.
The bytes before count because a patch may cover a one-byte instruction with the same byte by chance. A first trap is also refused where another tool, such as a uprobe, has one.
A patch that saved one of lull's traps may put it back after the breakpoint is cleared. Sites are never forgotten, so the stub still runs the displaced instruction.

**Not chosen.** Comparing the whole function. A uprobe on its return would then refuse every line, and a line behind a replaced entry truly has no passes.

**Cost.** Two more reads of the process for each trap that is set, and one for each that is cleared. A program that patches in the microseconds between the read and the write is not seen.

**Tests.** `TestPatchedCodeIsRefused`, `TestAPatchOverATrapIsLeftAlone` and `TestAnotherToolsTrapIsRefused` in internal/inject/trap.
