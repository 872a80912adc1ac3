# `error` fired for a fasthttp status that a wrapper or an interface replaced

- **Found by** a model tester of the connectors.
- **How it showed.** A handler called `ctx.Error`, then set 200 through an interface, or through a struct that a call had returned. The request was a hit.
- **Cause.** `lull build` saw neither as a way to [replace a status](fasthttp-error-fires-for-success.md).
- **Fix.** It marks a function that gets a struct with a pointer to the response from a call, or that has an interface through which its request could set a status.
- **Cost.** Below such a function, `up` no longer reaches the code that called `ctx.Error`.
- **Test.** The ways `wrapped` and `interface` of `checkIndirectlyReplacedStatus` in e2e/links.
