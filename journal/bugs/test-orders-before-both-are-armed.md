# A test sent its request when one of two services was armed

- **Found by** the whole CI: `TestEmacsDebugsAcrossServices` gave up waiting for a stop, once.
- **How it showed.** The log of `checkout` had the order as answered, so the request had passed the line.
- **Cause.** An editor's breakpoint is on every group, and both services have one binary. The test learns from `lull breakpoints` that Emacs has set it, and took any armed member for all.
  The list was right: it said "armed in 1", and named `pricing-1` as not armed yet.
- **Fix.** The test waits for both. The helper that other tests share now waits until no member is named as unarmed. No assertion changed.
- **Test.** With 300 ms added to the arming of `pricing-1`, the old test failed with the same output and logs, and the new one passed 3 of 3 runs.
