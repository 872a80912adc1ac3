# A generic call with a constant was refused if two type arguments were the same

Found by a model tester of the readers' fixes. The fix of [generic-call-wrong-instance](generic-call-wrong-instance.md) caused it.

- **How it showed.** `Get(prices, 5)` on a `map[int64]int64` was refused, though the message listed the instance that fits.
- **Cause.** The binary does not say which type parameter is which. So the map settled the constant's type only if no other type argument was the same.
- **Fix.** `lull build` records which type parameters each parameter and each constraint names, and the reader goes by that. This also refuses `F[S any, N Number]([]int64, 2)` where only the instance for `int64` exists, which ran before.
- **Wrong guess.** Counting how often the arguments have the type. `map[K]K` has it twice too, and settles only one parameter, so the wrong instance would run.
- **Test.** `TestTypedArgumentsSettleTheTypeParametersThatTheyName` in internal/reader/inspect.
- **Cost.** A few more bytes of annotations; not measured. A plain build, or one by an earlier `lull build`, still refuses such a call until the constant has a type, as in `int64(5)`.
