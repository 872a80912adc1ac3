# A login took no account of its credential's scopes

Found by a model's review against Kubernetes' source. The controller asked about a name and groups. An authorizer also gets a UID and extra fields, by which a token can have fewer rights than its user.

**Fix.** A ticket names the highest role that it wants, and the chart's admission policy checks that with the request's own credential. The controller gives no more.

**Considered.** Copying those fields into the ticket. Some differ between two runs of `kubectl`, so the policy could not compare them.

**Cost.** A login takes up to three more calls, and needs this release's `lull`.

**Tests.** `TestNoTicketHasMoreThanTheRoleThatTheAPIServerChecked` in internal/kube/control, and a step of `TestShop`.
