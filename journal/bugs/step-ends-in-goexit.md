# `step` off a handler behind `http.TimeoutHandler` ended in the runtime

Found by a model tester of the readers' fixes. The fix of [timeout-handler-no-return](timeout-handler-no-return.md) caused it.

- **How it showed.** With a caller outside the fleet, the step stopped in `runtime.goexit1`, from which no step goes on.
- **Cause.** The middleware's goroutine counted as the handler, so the step waited for more handlers until the request was over. That goroutine ends first, and there was no caller to go on in.
- **Fix.** On such a goroutine the step waits only if there is a remote caller. Otherwise it ends where the handler returned to, as it used to.
- **Test.** `TestAStepOffATimedHandlerWithNoCallerEndsInTheLibrary` in e2e/stepping.
- **Cost.** With no remote caller, the step does not go on into a next handler that a library's router runs on that goroutine.
