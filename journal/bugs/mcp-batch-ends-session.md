# A batch ended `lull mcp`

Found by a model tester of [the fix for bad lines](bad-line-ends-mcp.md).

**Cause.** From the protocol of 2025-06-18 on, the library takes a batch as fatal.

**Fix.** A batch is refused with an error, unless the client has asked for an earlier protocol.

**Test.** `TestOnlyAProtocolWithBatchesIsGivenOne` in internal/front/mcp.
