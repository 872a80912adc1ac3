# `set` succeeded, and the program went on with the old value, or with neither

Model testers found six shapes: set-ok-ignored, set-half-applied, set-range-variable, set-misses-literal, set-breaks-division and set-boxed-ignored.

**How it showed.** `set ok = false` at `if !ok` took the old branch. After `if cents < 0 { return }`, `set cents = -8` made `cents / 4` a huge number.
`set limit = 900` left `fmt.Println(limit)` printing 500.

The first four passed once `lull build` pinned variables to slots ([kept-variables](../kept-variables.md)), and it looked as if the kind was gone. It was not.
A program of 43 such assignments, each compared with a twin that has it written in, was wrong in 5 places in the default build, 10 in a plain one and 20 with `-gcflags='-N -l'`.

**Causes.**

- Up to the next call, code keeps in hand what it last stored or loaded, even with `-N`. lull patched the registers that equalled the slot if an
  instruction named them, but a call reads its arguments without naming them. It also patched registers that were there for another variable's sake.
- The optimiser builds on what a comparison proved: a division becomes a shift, and a value that equalled 8 becomes 8. That holds for fields too.
- The optimiser may work out an earlier line's result after the stop.
- Every build puts the constant of a variable that is never assigned again into the interfaces and sizes that are made of it.
- With `-N`, the DWARF gives an argument only its register for the first statements, though it is in its slot already.

**Fix** (`reader/variables/inhand.go`, `outside.go`, `settable.go`). A slot alone is written if each line up to the next call that reads the variable loads it.
Otherwise its registers are written too, if the compiler knows nothing of the value and only copied it. Otherwise it is refused.
A variable with no slot is refused once it has been compared, unless later lines only add to it, and once an earlier line has used it for anything but a call or a finished comparison.
Memory outside the frame is refused if it was read or stored since the last call.

**Not proven.** In a plain build, a line that only adds to a compared variable is allowed, since loop counters would all be refused otherwise.
The optimiser could carry the range through that sum into a later line.

**Test.** `TestSetsAgainstWhatTheCompilerAssumedAreRightOrRefused` in internal/reader/inspect, on Go 1.25 to 1.28.

**Cost.** In that program, which is made of hard cases, 30% of the assignments are refused in the default build, 2% with `--debug-main`, 47% with `-N -l` and 91% in a plain build.
In the generated programs it is 7 of 23, 0 of 23 and 9 of 23 for the default, `--debug-main` and plain builds.

A model tester of the clients later set each variable before each statement of a hand-written package, where that changes the output. At 95a7bc4 the default build refused 463 of 1,069, and `--debug-main` 129 of 1,112.
The manual had only the generated programs' 0.1%. A second run with `--debug-main` refused 128:

| Refused | Reason |
|---|---|
| 95 | The variable was stored since the last call, and a line ahead may not load it. In a loop with no call, every store of the last turn counts, so some of these are needless. |
| 20 | The stop was in a literal that does not use the variable. |
| 13 | Memory outside the frame was stored since the last call. |
