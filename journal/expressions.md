# Expressions

## The problem

Delve's evaluator did arithmetic on exact constants, so `price == 19.99` was false for a float64 that held 19.99, and `^mask` of a uint8 was negative.
It took the first package of a name, scanned maps, and turned failed reads into nil. A second, hand-written checker compiled conditions, and was
tested against Delve, so the two shared faults. Small programs that printed their own answers showed each of these.

## One front end

| Option | Why not |
|---|---|
| Mend Delve's evaluator | It has no static types, which compiled conditions need. |
| Give go/types the whole expression, with packages made from the DWARF | It hides unexported names, cannot select inside an interface, and needs method sets and generic declarations, which the DWARF lacks. |
| Our own checker | Untyped constants and shifts take their types from context. That is where the faults were. |
| **Resolve names, types and selectors here, and leave operators and constants to go/types** | Chosen. Each resolved part becomes an identifier whose name is its own text, so the checker's messages read as the compiler's. |

Every value has an address. Those that have none in the process get a made-up one, so that holes, partial copies and pointers to literals need no second case.

A type that depends on a value, as in `err.Code`, is found by evaluating while checking. The right side of `&&` or `||` keeps such a failure until it is reached.

## What the DWARF lacks

- **Imports, aliases, getters and all constants but integers.** `lull build` records their source, from `go list` and the parser. For one Fernhill program that
  added 366 KB to 21.6 MB, and 0.05 to 0.1 s to a relink of 1.2 s. Type-checking every package at link time would give values directly, but was not tried.
  A plain build's constants were at first read from the host's source. That gives a wrong value after an edit, so only a library's are now.
- **Types that only a global's initialiser puts in an interface.** The random test found these in its first run. They are read from the runtime's descriptors.
- **Whether an `int` constant has a type.** `n / 2.0` is 2 or 2.5. With no source it is refused.

## Conditions

Splitting only at the outer `&&` leaves `err == nil || err.Code != 5` wholly to a reader. Instead each part that cannot be compiled becomes whichever constant lets
the pass through, and a term behind such a part may fail without counting, since that part may be its guard.

Two interfaces of one type are compared by the type's flags if it is a pointer, a string or plain memory. Other types need a reader, so at first every true pass of
`err == io.EOF` went to one, which would have suspended a busy logpoint. A new fault for those types would have lost hits. Now the agent runs the opposite guess,
which is true only when the condition surely is.

A false pass, with the trap, in µs (`go test ./internal/reader/inspect -bench FalseCondition -benchtime 100000x -count 3`, AMD EPYC, medians):

| Integer | Float | `strings.Contains` | `any == "text"` | `err == io.EOF` | Two getters | A map of 2,000 |
|---|---|---|---|---|---|---|
| 2.65 | 2.63 | 2.64 | 2.67 | 2.67 | 2.69 | 2.94 |

## Maps

The stub calls the map's own hasher. A reader cannot, so it repeats the hashes. The compiler's hash of a struct changed in Go 1.27, which joins plain fields across
nested structs and unrolls arrays. A wrong hash would say "missing" of every key, so before a key is called missing, the hash is tried on its group's other keys.

A logpoint copies only what its lookup reads. A real hit said "not captured": another key had the same control byte, and the copy ended at the first byte
that differed, while the reader asked for the whole key. The test had too few keys to meet a collision. It has 200 more now.

## A wrong guess

`types.NewInterfaceType(nil, nil)` always returns one object, so the two layouts of interfaces were the same type, and `key == "x"` was refused.
