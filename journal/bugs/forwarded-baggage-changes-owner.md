# Baggage that was passed on changed a request's owner

- **Found by** a model tester of the connectors.
- **How it showed.** A request with `Lull-Tag: ann` and `baggage: lull-tag=bob` was Bob's from the second service on.
- **Cause.** Baggage and cookies won over the token's tag at every hop.
- **Fix.** The token's tag wins over both.
- **Cost.** To retag a tagged request, a service must send `Lull-Tag`.
- **Test.** `checkReach` in e2e/links.
