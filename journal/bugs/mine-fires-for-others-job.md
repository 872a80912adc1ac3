# `--mine` fired while its owner's handler did another request's job

- **Found by** a model tester of the admitted bugs.
- **How it showed.** In a group commit, one user's capture fired for a colleague's job, with her own caller as proven.
- **Cause.** Neither the trap nor the copy looked for a context behind a pointer.
- **Fix.** The trap tests the context that an argument of the line's function points to. If that is another request's, the copy searches what its frames point to, and a reader checks the find by type. A search in every copy was not kept, since it would read into neighbouring objects and doubt many captures.
- **Cost.** A few loads for each of the owner's passes, and for each hit of a capture or stop with no owner. There the handler's own callers are marked `unproven`.
- **Test.** `checkOthersJob` and `checkCaptureOfOthersJob` in e2e/links.
