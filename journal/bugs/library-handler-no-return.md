# Steps from a library's handler went on into the server's connection loop

Found by a model tester of the clients.

- **How it showed.** After `step` into a call that was answered with a 404, further steps showed `(*conn).serve`, and then failed as that waited for the next request. The client ran on. `step --libraries` did the same from any handler.
- **Cause.** A step that begins in a library may end in any of its callers. That took in the frames which outlive the request.
- **Fix.** The request ends at the outermost frame that has the hook which takes it in. No step from above ends in that frame or in its callers in libraries, so it goes to the remote caller.
- **Test.** `TestStepsReturnFromAnyHandlerToItsCaller/plain-missing` and `plain-page` in e2e/stepping.
- **Cost.** Steps from a handler no longer reach the server's own code if the request has a caller in the fleet. A breakpoint there does.
