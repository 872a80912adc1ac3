# Go 1.28, and one description of the runtime

## What 1.28 changed

A port of six lines (the version, Delve, two hooks) ran a stop and a stack, and then gave wrong answers. Each was found by running the
existing tests under `GOTOOLCHAIN=go1.28rc1`, and reading the release's source beside 1.27's.

| Symptom | Cause |
|---|---|
| Captures said `returned` for callers that were waiting | `g.goid` moved, and the copier had its offset as a constant |
| Look-ups in maps failed as nil dereferences | The variable that says whether AES is used was renamed, so its address was zero. It is now a least size: keys under 9 bytes use the other hash. |
| Keys with interfaces or of over 1 KiB hash differently | The type's hash is mixed in, and a large part has a function of its own |
| One package was compiled from another's source | `-o` is now in a folder that all packages share, and woven files went beside it. Two files named `twin.go` collided. |
| Every kept variable was optimised away | The object is now in `-linkobj`, and the new passes `mem2reg` and `decompose addr` undo a slot |
| Steps through deferred calls, and panics that a library contains, would be misjudged | `_panic.sp` is now a distance below the top of the stack |
| `set` could not tell that marking was ending | `sched.gcwaiting` became a word |
| A gzipped response would have had no caller | `gzipReader` moved. The body is now noted as it is made, whatever wraps it. |
| A `recover` in a range-over-func body would be missed | It has a function of its own. The hook is now on each `p.recovered = true`. |
| net/http lost all its hooks, but only if an older Go had built lull | Its source now has literals with no type, as in `f({a: 1})`. `goparse` gives each the type `_`, parses that, and moves the positions back. |

The last one hid while the tests ran under `GOTOOLCHAIN`, which builds lull with the new parser too. `TestBuilds` builds only the programs with it.
Most of the others fail no build. Only the tests' oracles notice them, so those must run on each new release.

## One description

Offsets lay in the reader (from DWARF), in the copier, in the trap's compiler and in the snapshot's search (all constants).

| Option | Why not, or why |
|---|---|
| Hosts read DWARF | It is compressed, and tens of megabytes for a large service. A busy host cannot spare that. |
| A reader sends the layout | A host must copy a hit with every reader away |
| A table for each release | A field that moves between a candidate and the release would need a new lull |
| **A host reads `g` from the build's type descriptors, and the rest is constants that a reader checks** | Chosen |

`runtime.malg` allocates a `g`, so its code leads to the descriptor, which names every field. `mspan` has no descriptor in a binary, and
descriptors cannot describe themselves. Those constants have been the same in four releases. `goruntime.Read` compares each with the DWARF of
every build that a reader loads, and refuses the build if one differs. `TestEachReleaseHasTheDescribedRuntime` does so for the smallest
program of each release.

## Hooks that lose their place

A library whose hooks did not fit got a warning in the build's output, and nothing after that. It now also gets a line in the binary's data, which
`lull status` and `lull doctor` show. A package that has moved has no plan at all, so net/http's plan names the HTTP/2 package that it must import.
