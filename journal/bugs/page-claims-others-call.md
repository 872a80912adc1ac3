# The page showed a call as the request's that it had only started

Found by a model tester of the clients.

- **How it showed.** A worker with no context had a call in flight for another request. The page listed it under "Calls of this request" with no mark, where `lull tree` has one. It also left out a breakpoint's unarmed members, warning and hit count, a process's warning, and what a snapshot lacks.
- **Cause.** The page never read those fields.
- **Fix.** It shows each, in the words of the command line.
- **Test.** `TestThePageMarksACallThatWasOnlyStarted` and `TestThePageSaysWhatIsLacking` in e2e/frontend, in Chromium.
- **Cost.** None.
