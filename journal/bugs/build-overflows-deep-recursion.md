# A deep recursion overflows its stack sooner with `lull build`

Open. Found by a model tester of values, expressions and steps.

**How it shows.** A small recursive parser reaches a depth of 6 million in a plain build. From `lull build` it overflows at 4 million.

**Cause.** Each kept variable has a slot of its own, so a frame can be over twice as large. A plain build gives no slot to a variable that it has done with.

**Tried.** A runtime whose limit is four times as high, with Go 1.26.8. The test's function has a frame of 48 bytes in a plain build, and of 144 from `lull build`.

| Build | 6 million calls | Peak memory of a recursion that overflows |
|---|---|---|
| Plain | Returns | 1.1 GB |
| `lull build` | Overflows | 1.1 GB |
| With the higher limit | Returns, at 1.9 GB | 4.2 GB |

It was not kept. Runaway recursions are far commoner than sound ones of that depth, and under a memory limit they would be killed with no trace. It would also override `debug.SetMaxStack`.

Raising only the default was built next, so that `debug.SetMaxStack` still holds. A parser whose frame grows from 48 bytes to 160 then returned from 6 million calls, at 2.0 GB against a plain build's 0.8.
But a runaway took 4.25 GB against 1.1, `SetMaxStack` returned 4,000,000,000, and a program that sets its own limit overflowed as early as before.
Nor can the default follow the frames any further: the runtime counts a stack's size in 32 bits, so four times is the most. It was not kept either.

**Why no fix keeps both promises.** Take a function with a context, which reads k words of input into variables, has done with them, and calls itself. A plain build needs no room for them.
lull promises those variables in every caller, and input cannot be worked out again, so d calls need 8kd more bytes: on the stack, or elsewhere. With any limit on memory, some depth then fits the plain build alone.
No fixed factor covers every k. Only keeping fewer variables would, and that takes them from every parser and tree walk, at any depth.
Go promises no depth either: with `-gcflags='-N -l'`, the same frame has 184 bytes.

**Test.** `TestARecursionGoesAsDeepAsInAPlainBuild` in internal/weave is expected to fail. It does require half of its depth.
