# `error` fired for a fasthttp status that was replaced through a kept request

- **Found by** a model tester of the connectors.
- **How it showed.** Handlers got an interface of the program's own, and middleware replaced their 503 by 200. The request was a hit.
- **Cause.** `lull build` knew a request only by its type, so it missed this way to [replace a status](fasthttp-error-fires-for-success.md). It also missed `goto`, `fallthrough`, an assignment to `ctx.Response`, and a deferred call that recovers but always answers.
- **Fix.** It marks a function that has one of those, that puts its request in a struct, a slice, a map or an interface with methods, or that gets such a value back for it.
  A model tester found that this also marked handlers which call `ExecContext(ctx)`, or recover in two statements. Those are left out now, as `checkReplacedStatus` shows.
- **Cost.** Below such a function, `up` no longer reaches the code that called `ctx.Error`.
- **Open.** A helper may keep the request where a later call finds it, as in a global. To mark every call after one that is given the request would take `up` from nearly all handlers.
- **Test.** `checkIndirectlyReplacedStatus` in e2e/links. Its way `registered` was expected to fail.

## How it ended

Fixed. `error` fires only once the outermost handler has returned, for the status that is then sent. The marks and their hooks are deleted: 350 lines.

**Cost.** `up` never reaches the call of `ctx.Error`. The hit still says where its error was made.

**Tests.** `checkIndirectlyReplacedStatus` and `checkReplacedStatus` in e2e/links.
