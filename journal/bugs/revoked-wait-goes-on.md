# A revoked user's `lull wait` went on until the next stop

Found by a model tester of the operator's tools: `lull wait --timeout 0` did not end at `lull revoke`. Nor did `lull stack --wait`.

Both checked the ticket only once the fleet had stopped. They gave nothing away, but told their user nothing until then.

Now both end as soon as the orders revoke their ticket. The cost is a goroutine for each such call.

`TestARevocationEndsWaits` shows it.
