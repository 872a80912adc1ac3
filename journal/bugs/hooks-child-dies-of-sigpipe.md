# A hook's child died at its first output

Found by a model tester of the change that had nodes count grace periods. A hook that left its work to a background process never did it.

**Cause.** The helper closed the command's pipe 50 ms after the command had ended.

**Fix.** It reads the pipe until all writers have closed it, as the runtime does, or until the time is up.

**Test.** `TestAHookLastsUntilItsChildrenHaveWritten` in internal/kube/pod.
