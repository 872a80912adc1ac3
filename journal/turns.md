# Tags follow calls, contexts and a consumer's turn, and never data

## The problem

A consumer may keep one message's data, and work on it in the turn of another. A handler may flush a batch that others filled. `lull build` tried to find such code, so that it would get no sender and no tag.
That grew to nine files, which followed data through variables, fields, maps, writers, callbacks and helpers, and knew some functions by their names.

It never became right. Each fix for a false hit brought a silent miss, and each fix for that miss a false hit:
[batches](bugs/batched-work-credited-to-last-message.md), [tables](bugs/shared-list-taken-for-batch.md), [buffers](bugs/reused-buffer-loses-tag.md) and [helpers](bugs/indirect-code-loses-tag.md).
The reason is that the answer is not in the code. The ways `own-list` and `timed-batch` of testdata/links/senders run the same methods of one type, with the same frames. One sends the request's own data, and the other a colleague's.

## The options

| Option | Result |
|---|---|
| More rules | Tried in the last release. 5 ways and 8 turns of the tests still came out wrong, with no mark. |
| Taint every value at run time | Not built. It needs a shadow of all memory, and sums and encoders mix requests anyway. |
| End a turn at any read of lasting data | Not built. Nearly every consumer reads some, so tags would end at most queues. |
| **Promise only what is known: the work was done while handling this request** | Chosen. It is always true, and the heading says it. |

## What stays

- **A second message ends a turn,** if the code names it in a variable or receives it. The running program compares the two messages, so this is no guess.
- **A message in a field or an element no longer does.** That rule could not compare, so it took the tag from a consumer that wraps its own message (the way `own-in-envelope`).
- **A channel's job still ends at an append to an outer slice.** No tag follows a job, so this can only turn a heading into a marked gap.
- **The edits that remain** are in `weave/turns`. They use the types that `weave/keep` has checked, so a package is still checked once.

Two rules of the same kind went with these. fasthttp's `error` [no longer guesses which status is the last](bugs/fasthttp-error-fires-for-kept-request.md).
And the context of an ended request [proves nothing in any turn](bugs/untagged-message-gets-starters-tag.md), whoever started the consumer.

## The cost

- `--mine` fires for every item of a flush that its owner's request causes, and what the flush sends has her tag. It does not fire where a colleague's request flushes her item. Most such flushes used to be nobody's.
- `up` no longer reaches fasthttp's `ctx.Error`.
- The time of a build and of a turn was not measured. Both do less.

The product lost 2450 lines and gained 510.
