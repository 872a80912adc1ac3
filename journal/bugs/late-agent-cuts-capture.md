# A capture lacks values or callers if a daemon is some milliseconds late

A [stated limit](../../docs/limits.md).

Found by `TestCaptureAloneExplainsAFailedCall`, which used to send requests until one had a whole capture. With the hit's agent stopped, `ctx` lacked its metadata, and in half of the runs the error lacked its text. lull says
"not captured", shows a `too-late` gap, or notes that the request went on. No value was wrong.

**Cause.** A thread waits 4 ms for its agent, and then copies only the top of its stack and the pages that it points to. A reply waits 20 ms for the copies of its callers, and a large capture 32 ms.

**Proof.** A value can be copied only until the request overwrites it, and a caller only until it has its reply. A daemon may be late by any amount. So either the request waits without bound, which its service notices, or
the wait ends and something is not copied. The thread could copy more of its own process, but what its frames reach has no bound either, and it cannot reach a caller on another host. Such a change moves the limit and does not remove it.
The promise is that a partial copy never lies, and that holds: an image has only pages that were copied, and any other reads as "not captured".

**Tests.** Both are in e2e/shapes. `TestCaptureOfALateAgentLabelsWhatItLacks` stops the agent, and wants each value to be right or labelled, and a gap for missing callers.
`TestCaptureAloneExplainsAFailedCall` wants a whole capture of its first request. If the hit's note, a `too-late` gap or the stub's count of own copies shows that a daemon was late, it sends another. Any other lack fails it.
