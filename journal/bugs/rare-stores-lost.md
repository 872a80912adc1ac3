# Rare shapes of optimised code gave wrong values

Found by generated programs from new seeds.

**How it showed.** About one program in thirty had a wrong value in code that `lull build` does not keep: a variable before a store that the compiler had dropped, or a value that had taken a dropped one's name.

**Cause.** Several.

- The list of a file's stores left out declarations, the bodies of range-over-func loops with what they capture, and calls of a literal that was inlined to nothing.
- An argument whose address is taken was read from another slot that had once been equal to it.
- The name of an unused parameter or loop variable passed to a captured value, or to an argument of another size.
- A function that uses none of its arguments does not save them when its stack grows.
- A counter that a loop's body captures is copied in each turn, even if nothing is left of that body.
- A sum that is folded into its use leaves its name to an operand. So does a copy of one, so a copy with no code of its own is now given no value.
- The search for a dropped store began at the line of the last move before paths join, which may be a later one.

**Fix.** Each of these is now refused, but for the second, which is read from its own slot. A first try for the parameter, which looked for addresses beyond its struct, was a wrong guess and was taken out.

**Test.** TestRareShapesMatchTheirRecord has a program for each.

**Cost.** Somewhat more is refused: [the figures](../../docs/variables.md#how-this-is-checked).

**The end of it.** This is inference, so new shapes can be expected. No more rules are added: whatever rests on them [is marked, and cannot be set](../marked-inference.md).
