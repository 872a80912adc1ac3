# A capture lacks values or callers if a daemon is some milliseconds late

Open.

Found by `TestCaptureAloneExplainsAFailedCall`, which used to send requests until one had a whole capture. With the hit's agent stopped, `ctx` lacked its metadata, and in half of the runs the error lacked its text. lull says
"not captured", shows a `too-late` gap, or notes that the request went on. No value was wrong.

**Cause.** A thread waits 4 ms for its agent, and then copies only the top of its stack and the pages that it points to. A reply waits 20 ms for the copies of its callers, and a large capture 32 ms.

**Why it stays.** No fix has been built. What a request has overwritten cannot be copied later, so it would have to wait for as long as a daemon is away, and a service would notice that. A deeper copy by the thread would only move the limit, and could not reach a caller.

**Tests.** Both are in e2e/shapes. `TestCaptureExplainsAFailedCallThoughItsAgentIsLate` stops the agent, and is an expected failure.
`TestCaptureAloneExplainsAFailedCall` wants a whole capture of its first request. If the hit's note, a `too-late` gap or the stub's count of own copies shows that a daemon was late, it reports this bug, and sends another for its other checks. Any other lack fails it.
