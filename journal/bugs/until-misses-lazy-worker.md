# `until` passed a worker that a request still under way had started

Found by a model tester of the stop protocol.

- **How it showed.** A long poll was the first to use a pool, and so started its worker. `until` to a line of that worker let the stopped request's job go by, and said that the request had ended first.
- **Cause.** A goroutine inherits its starter's request. The trap's condition took every goroutine whose request was still being served for one that works on it.
- **Fix.** The condition now asks whether this very goroutine runs that request's handler, for the server or for a middleware.
- **Test.** `TestUntilLooksAtEachJobOfAWorker/lazy` in e2e/stepping.
- **Cost.** As in [until-misses-worker](until-misses-worker.md).
