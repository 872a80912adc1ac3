# Some indirect code loses a message's tag

Not fixed. Found by a model tester of the fixes for [kept jobs](kept-job-gets-next-senders-tag.md) and [a deadlock](publish-deadlocks-on-own-context.md), which brought it. `--mine` then lists nothing beyond that point.

| Where | Cause |
|---|---|
| A consumer passes an address as an interface to another package, or looks a key up through an interface | The first is taken for a write, and the second for reading kept data. The package's own functions are now left out, which mended four of seven shapes. |
| A worker publishes through a decorator, or a function value | Only a function that itself calls the library gives it its context. |
| A worker's context is two of the program's own, or forwards `Value` | The hook no longer calls that method, and follows only some fields. |

**Considered.** Undoing those fixes. A deadlock and a wrong sender are worse.

**Test.** `TestKeptDataEndsTheWorkOnAMessageHoweverItWasKept`, for the part that is mended.
