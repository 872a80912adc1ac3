# Knowing where a variable is

Figures are from a shared 32-core virtual machine with a load average of 60 to 240, so CPU time and counts are given where they can be.

## The problem

On etcd, 16% of the callers' own variables were unavailable in a `lull build`. A variable that a range-over-func body assigned read as it was before the loop.
`lull build` compiled each of the program's packages twice, on one core: once to read the compiler's remarks, and once to read slots from its assembly.
The random tests passed, since their programs had no closures, defers, interfaces or second package.

## The oracle

Package `truth` writes a twin of a program, with a call of a recorder before each statement. The program itself is not touched, so the optimiser drops and
moves what it would in real code. Having the debugged program record itself was ruled out for that reason: every variable would stay live.

On four programs the earlier code gave 9 wrong values in a `lull build`, 6,058 with no source (marked as unsure), and 26 wrong results of `set`
in 640. It refused 18% of the callers' variables.

## Pinning a variable in one compile

| Option | Why not, or why |
|---|---|
| `_ = &v`, with two of the compiler's passes turned off | As before. Any `-d=ssa/...` flag, or `-m`, makes the compiler use one core, and Go 1.28 needs two more. |
| Store the address in a variable that a later pass drops | It costs nothing, and worked on Go 1.25. Go 1.26 dropped unused arguments, and 1.28 nearly everything. |
| A branch that is never taken, with a call that takes the address | It cannot fail, but it costs an instruction for each variable and changes the code that breakpoints are placed in. Not built. |
| `-dwarflocationlists=false`, which gives every slot | Inlined and leaf functions would lose all their variables. |
| A patched compiler | It has to be built for each release, which takes longer than most programs. |
| **`runtime.KeepAlive(&v)`** | No instruction, documented, the same on 1.25 to 1.28, and a barrier to dropping or forwarding a store. |

The go command gives the compiler only a package's direct imports, so most cannot import the runtime. `go list -export` would have to be given all of the build's
flags. So such a package imports a stub with that one function, and the stub is then taken off the object file's list of imports, where the linker would check its
fingerprint. That is the one use of an internal format. If it changes, the build fails and says so.

The DWARF gives the slot of a pinned variable that has a pointer in it. An argument's follows from the ABI. Any other gets a pointer to it, which costs two instructions.
Reading `-S` would cost none, but keeps a parser of assembly and a guess at where a variable starts.

Pinning changes how a literal captures a variable, what is devirtualised, and what stays in registers. Those variables get a copy, which is assigned after each assignment.
That needs to know every assignment, and every way in which an address is taken, which is what the types are for. Where they are missing, as for a newer Go's syntax, a
variable is pinned, which is always right.

## What is kept

With no first compile, what will be inlined is estimated. Instructions were counted by single steps, in the own code of a program that has copies of four standard packages:

| Own instructions, against `go build` | JSON | XML | Template | Regexp |
|---|---|---|---|---|
| Two compiles, as before | +13% | +11% | +12% | 0% |
| Every function with a call | +23% | +29% | +17% | +19% |
| Not those that only compute | +19% | +24% | +16% | +18% |
| Nor those that call on only for each byte | +20% | +20% | +18% | +19% |

Timing could not tell these apart on that machine. **So tight code of a program's own pays more than it did**, for the reach below.

| On etcd 3.7, in 36 stops at 12 functions | Callers' own variables | Unavailable |
|---|---|---|
| Before | 1,944 | 312 |
| Pins and copies | 2,021 | 240 |
| With thin wrappers kept, and the stamp of a literal that is on one line; two runs | 1,955; 1,956 | 0; 6 |

A pointer that a function is done with is still refused after two collections. Those were the 6, and a goroutine that has run for long will have more.

## The time to build

For the one large package of nats-server 2.11, of 113,000 lines, checking and editing took 2.3 s on one core. Checking it in shards, each with all the declarations
and some of the bodies, made that 0.9 s. The compiler then takes about 21% more CPU for the 30,000 added statements, spread over all its passes.
Describing the source after the link parsed every file of the program in every build. That is now cached by content.

| On four cores, in seconds; CPU in brackets | `go build` | Before | Now |
|---|---|---|---|
| A Fernhill service, empty cache, once | 41 (95) | 43 (113) | 40 (111) |
| After an edit of one line, three times | 2.3 to 2.6 (3.2) | 5.5 to 6.3 (10.1) | 2.5 to 3.3 (4.0) |
| nats-server after an edit, three times | 14.7 to 19.3 (34) | | 18.8 to 24.3 (40) |

## What the oracle found in code that is not kept

| Wrong value | Cause | Now |
|---|---|---|
| A variable that an inlined range-over-func body assigns | The body's code is on the loop's line | Refused |
| An inlined method's receiver that is another argument | The compiler reuses its record of a dropped value, and the name goes with it | The type must fit, and the inlined code must use it |
| An argument that is later assigned another | The DWARF names both registers | The ABI must agree |
| A captured loop counter | There are two variables of that name | Refused |
| `b.held`, between `b.held >>= 1` and `b.held >>= 2` | The first store is dropped | Memory that is about to be overwritten is hidden if an earlier line has no store. `lull build` keeps the store. |
| Anything in memory, at a line whose arithmetic was moved | The breakpoint was before an earlier line's store | The line is placed after it |
| Any variable, with no source | A dropped variable or a constant may hide it, and no assignment is known | Only arguments on entry are shown |

For code that is not kept this is still inference from the machine code, and each new batch of programs found a kind that the last had not. Treat a clean run as evidence, and not as proof.

In 37 standard packages, `lull build` refused 4% of the callers' variables and 12% of the top frame's, and `go build` 43% and 38%. Much of that code only computes.

### What is refused for want of proof

| Wrong answer | Cause | Now |
|---|---|---|
| A field in compress/flate's `reset` read as the next line leaves it | Neighbouring stores are merged, on the first one's line | The last store before an assignment is hidden, unless it is one whole value and no line is short of a store |
| `w.at.to`, between `w.at = span{a, b}` and `w.at.to = c` | A line can lose one store and still have one for each target | Outside the frame, stores are no longer counted |
| Seed 424 on Go 1.28: `v.Count` after `v.Add(n)` | The method is inlined, and the code never takes the address | If the source may take a variable's address, the code must too |
| Seed 415 on Go 1.28: a `set` did nothing | Several variables go to the heap in one object, and the DWARF leaves out an argument's new address | Such an argument is refused if its function allocates on entry |
| Seed 425 on Go 1.28: a copy of a string argument had the argument's new length | Only the first word of an argument whose address is taken was thought open to change | All of it is, at each call and each store through a pointer. The figures below are from before this. |
| `set b.n` after `b.n = 5` did nothing | The stored value stands in for the load. This was a wrong guess at seed 415, and a fault all the same. | Refused until the next call, unless each store is known to have gone elsewhere |

| Refused in seeds 412 to 425, on Go 1.28, before and after | Top frame | Callers | Conditions | `set` |
|---|---|---|---|---|
| `lull build` | 0.9%, 1.0% | 0.1%, 0.1% | 1.7%, 1.7% | 3.6%, 10.2% |
| `go build` | 49.8%, 50.9% | 46.4%, 47.9% | 51.6%, 53.2% | 25.6%, 34.2% |

### Setting

`set` in such code now needs the value to be an argument, a call's result or a loop's, with nothing worked out from it and no other variable given it. `--debug-main` pins
every variable, so that a literal shares what it captures and no call is devirtualised.
