# Some optimised lines missed hits, and the check counted that as a refusal

Found by generated programs from new seeds.

**How it showed.** A breakpoint on `if !yield(i)` in an inlined iterator had 3 hits for 15 runs. The comparison with a program's own record scored such a line as refused, so it passed.

**Cause.** Several.

- Copies of a function were found by name. But a literal is renamed wherever it is inlined, and generic code has a name for each shape. Some literals' names were not known as literals at all.
- A call through a value, or into a literal, was taken to be in every copy of its line.
- A function that is called in a literal was taken never to be inlined, and one with a branch never to vanish.
- A loop's body or a literal can be inlined twice and vanish once, or vanish with a call in it.
- An inlined test that needs no branch leaves its line number to another line's branch.

**Fix.** Such a line moves to one that runs as often, or is refused. The check now fails on a wrong count.

**Test.** TestRareShapesMatchTheirRecord.

**Cost.** With no source, 334 of the 1,002 lines that run in three standard packages are refused, against 332 (Go 1.27.3).
