# `--header Expect=100-continue` picked no request of HTTP/2

Found by a model tester of public reports.

**Cause.** Go's HTTP/2 server deletes `Expect` and `Trailer` before the handler runs, which is where requests are picked.

**Fix.** The stream keeps those two fields as they came, and the picker asks the request's body for them.

**Test.** `TestReplies/expect` in `e2e/links`.
