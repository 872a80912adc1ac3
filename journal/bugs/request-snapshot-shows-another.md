# `snapshot --request` showed another request

Found by a model tester of snapshots. Two requests shared a worker.

**Cause.** The check asked only whether the request's handler had returned, and not whether the chosen goroutine still worked for it.

**Fix.** That goroutine's stack in the copy must lead to the handler. A group's snapshot that fails this check opens in the handler.

**Cost.** More attempts for such requests.

**Test.** `TestAFlawedCopyIsNeitherShownNorStored`.
