# fasthttp's `error` lacks the handler behind a wrapped request

Found by a model tester of [the fix for kept requests](fasthttp-error-fires-for-kept-request.md), which brought it.

**Cause.** A function that puts its request in a struct, or gets an interface for it, is marked even if nothing replaces the status. The hit is right, but comes once the handler has returned.

**Why it stays.** Undoing that fix would bring back false hits. No other fix has been tried.

**Test.** The path `/fast/wrapped` of `checkReplacedStatus` in e2e/links was expected to fail.

## How it ended

It is no longer a special case. [Every stop for a fasthttp error comes as the reply is sent](fasthttp-error-fires-for-kept-request.md#how-it-ended), and the manual says so.
