# Calls are run on a copy

## The problem

`print` could not call anything. It had models instead: a table of 19 errors' messages, the source of getters, and a dozen library functions. Each gap was
a wrong or a missing answer. A JSON type error showed raw fields. A time in the other half of the year had the wrong offset. `errors.Is` called an
`Is(any)` that Go does not. A condition on `err.Error()` was accepted and never fired. Protobuf's getters for a oneof were refused.

## Options

| Option | Why not |
|---|---|
| Call in the service, as Delve does | It changes the service, needs the goroutine at a safe point, and cannot work on a snapshot. |
| More models | There is no end to them, and each can be wrong with the next release of its library. |
| Run natively in a child, on copied pages | It needs ptrace on the reader's machine, and whole pages. A capture has parts of pages, and padding them gives wrong values. Not built here. |
| **Interpret the program's own code** | Chosen. It knows of each byte whether it has it. |

## What the interpreter stands on

- **The runtime runs as it is,** on a made-up goroutine, M and P. Only the allocator, pools, the clock, randomness and whatever waits are replaced.
- **Routines that read past their arguments** (`memequal`, `IndexByte` and the like) are done natively, and a short key is copied before it is hashed. Then no byte is ever forgiven for being absent.
- **Some globals come from the file:** tables such as `syscall.errors` and the size classes, and the caches of type assertions. With them `fmt.Sprintf` runs on a default capture.
- **The table of itabs starts empty.** The process's is scattered and in no capture. But Go compares itabs by address, so where one that the copy made is tested for
  equality, its contents are compared. At first that applied to every `CMP`, and the race detector's test of an address against the heap's bounds read the bound as an itab.
- **A failed call is rolled back,** so a model can then answer from the same memory.

## Where a function's type comes from

The DWARF's parameters were compared with go/types for 12,999 functions of lull's own binary. Parameters were always right. But a function that defers lists some results twice
(about 700), and one that returns from a range-over-func loop leaves out its unnamed results (about 25). Nor does it say what is variadic. `lull build` records those two
from the source. Without that, such a call is refused. Methods of interfaces, and the package of an unexported name, come from the runtime's type descriptors.

The linker drops methods that are always inlined. One `MethodByName` that never runs keeps the exported ones:

| `lull build` | Without | With |
|---|---|---|
| A small HTTP server | 11.4 MB | 13.6 MB |
| A gRPC service, which keeps them already | 25.5 MB | 25.5 MB |

Relinking took the same within the noise of a busy machine (1.9 to 2.1 s against 1.8 to 2.2 s).

## Conditions

A reader tests a pass on a copy, so the copy must have what the call reads.

| Option | |
|---|---|
| Copy all globals | About 300 KB for each pass, and it still misses what they point to. Not built. |
| Find the globals in the callee's code | Built. It follows direct calls, and for an interface every method of that name. It serves `errors.Is` and `Error` from the first pass. |
| Have the reader say what it lacked | Built too, for function values and libraries' tables. A stop's thread is still parked, so it is copied again. A capture or a logpoint reports that pass, and learns. |

## Models that stay

Getters and a dozen library functions stay, since the stub needs them and most have no code in a binary. So do the spellings of times, URLs, addresses and big
numbers: their `String` is in a binary only if the program uses it. Each is tested against the code. The table of errors went.

## Numbers

A whole `print`, with the memory at hand, on four cores of a busy AMD EPYC (`-bench Call$`, medians of three):

| A getter | `ctx.Err()` | `Time.String()` | A wrapped `Error()` | `json.Marshal` | A protobuf's first `String()` | Opening a build, once |
|---|---|---|---|---|---|---|
| 0.15 ms | 0.28 | 0.27 | 0.36 | 0.75 | 7.8 | 3.1 |

On a live stop the first four took at most 3 trips to the host. The protobuf took 19 when each miss fetched 4 KB around it, and 9 once that doubled with every fourth miss.

## What the tests found

- The processor differed only in `POPCNT`'s parity flag.
- x86asm takes `VZEROUPPER` to be longer than it is, and Go 1.28 uses that with `GOAMD64=v3`.
- Go 1.25 leaves a type out of the DWARF if it is only ever put in an interface, as a context's key is. It is now sought among the runtime's types.
- The linker escapes a package's path in every name but a constant's.
- The test of random expressions only logged one that Go refuses, and its grammar hardly wrote any. With types mixed up on purpose, the old code accepted over 200 in one run of 6,000,
  such as comparisons and assertions of types that do not implement the interface.
- go/types takes time that doubles with each level to find the size of a nested struct, so 40 levels held a reader for good.
