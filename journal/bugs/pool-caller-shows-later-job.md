# A pool's worker was "called by" the frames of a later job

- **How it showed.** A handler submitted one job for each item, and was blocked on "pear" while the worker priced "apple". The stack went on with "called by", `submit`, and `item = "pear"`.
- **Cause.** A context proves the request, and says nothing of where its handler is. The heading claimed a call site.
- **Fix.** Such frames are headed "for the request of goroutine N, which is now at", with that `tie`. The same goes for a handler that has a stream open and is not reading it.
- **Not taken.** Keeping "called by" where the handler waits in a `WaitGroup`. A loop can wait there with a later item in scope too.
- **Test.** `checkCallers` in e2e/shapes/owners_test.go.
