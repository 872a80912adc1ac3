# Marking what is inferred

## The problem

Outside the code that `lull build` keeps, a value or a line comes from rules about Go's optimiser. Each batch of generated programs found shapes that the rules got wrong,
and each fix added a rule: see [rare-stores-lost](bugs/rare-stores-lost.md). Three of the last 420 programs still had a wrong answer, and it looked like any other.

## Options

| Option | Outcome |
|---|---|
| More rules | No end. Each Go release has new shapes. |
| Refuse all that is inferred | A plain build, and every library, would show only arguments on entry. About half of their variables are inferred, and all but a few in a million of those are right. |
| Keep every function in `lull build` | Small functions would no longer be inlined. [Keeping every function with a call](kept-variables.md#what-is-kept) already cost up to 29% more instructions. |
| **Mark it, and refuse to write on the strength of it** | Chosen. A wrong value that is marked misleads nobody for long. A wrong write corrupts the service. |

## What counts as known

| | Known | Inferred |
|---|---|---|
| A variable | Unoptimised code; a slot or copy that `lull build` has kept; an argument before its function's first statement | Any other in optimised code, and all of a build by the first releases, which did not keep stores |
| Other memory | All, except | What the innermost frame, if it is not kept, has just stored or will store before its next call or branch. Only there can the optimiser drop or merge a store. |
| A line | Unoptimised code; a kept function that is not inlined; a line that makes a call in every run; the entry of a function that cannot have vanished | Any other, a line that is only a jump, and a breakpoint on the branch into a line |

An expression is inferred if it uses such a variable or reads such memory. The reader notes the second as it reads, so `o.total` can be marked while `o.items` is not.

"Known" in kept code still rests on reading the machine code, to tell whether a slot has been stored to yet. That needs no guess at which value is whose.

A line is marked where a step ends and in a stack's first frame, by the same test as a breakpoint's. A caller is in a call, whose line the compiler states.

The mark is a field, and not a part of the value's text, so scripts that read JSON or a logpoint's message go on working. `lull print` writes it to standard error for the same reason.

## What was deleted

`set` of a variable with no slot of its own had to prove that the optimiser had made no other use of its value. That took 200 lines, and three bugs were in them.

| 476 assignments in eight generated programs, default build | Refused |
|---|---|
| With those rules, for variables that have a copy | 27.1% |
| Without them | 28.8% |

The rules that find values stayed, since in a plain build they are all that there is.

## What `lull build` keeps besides

A function that may return with no call now has barriers after its stores too. Before, its stores were taken as kept, and were not.

## What new programs showed

In 240 programs from seed 100120 on, one line of a kept function had no hits and no warning: seed 100309, where `case 0: v = v` left only a jump that nothing passes.
The first form of the table took every line of a kept function as known. A line that is only a jump is now inferred. Nothing else was wrong.

Another 180 programs, 70 from seed 7100000 and 110 from 7200000, had nothing wrong. But 1.17% of the default build's variables were refused or marked, which misses the target of 1%. The 240 had 0.88%.
A few programs decide that share: in one, a single nested range-over-func body had 986 refusals, since its frame is asked about again at each hit below it. The earlier seeds were not run again, so a change in lull is not ruled out.

Before marks, 420 programs had no wrong value of 2,401,873 in the default build, and 4 of 886,512 in plain builds. Two of 250,985 lines had too few hits, and none of 18,044 steps was wrong.

## Idioms

Hand-written programs found what the generator did not. It had no constants, globals or converted bytes, and a random assignment seldom met the line where it matters.
`truth.GenerateIdioms` adds such statements, each with the assignment that is worth trying there.

On the fifth release, four such programs showed eight of those bugs: six of `set`, and two of constants. They did not show a late store behind a pointer, an early hit in a literal or a late stop in a statement
of several lines, though the generator has those shapes. It has none for the bugs that need a call in an expression.

With the fixes, the default builds of 60 programs from seed 6110000 had no wrong answer. Two later ones blamed a `set`, as an initialiser of the program's could be hit before the record began. That was the generator's fault, and is mended.
Then 1,000 programs from seeds of 62000000 up had no unmarked wrong answer: 750 ordinary ones, 110 of idioms, and 140 for 37,383 steps. Forty had every kind of build, and the rest the default one. One line that was marked as inferred missed its hit.

Twelve ordinary programs, from seed 6100000, show what the fixes cost. With `--debug-main` or a plain build, no count differed.

| `lull build` | Fifth release | Sixth |
|---|---|---|
| Variables refused, of 85,392 | 0.51% | 0.54% |
| Variables marked | 0.22% | 0.22% |
| `set` refused, of 144 | 48 | 51 |
