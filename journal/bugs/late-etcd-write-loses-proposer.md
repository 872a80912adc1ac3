# An etcd entry that was applied after its client gave up had no proposer

- **Found by** a model tester of the code's assumptions.
- **How it showed.** After a stall of 2 s, the stack ended in `untraced` on the member that took the request.
- **Cause.** The proposal was forgotten when its wait ended.
- **Fix.** A process keeps at least its last 16,384 followed proposals.
- **Cost.** Up to about 6 MB.
- **Test.** `TestEtcdKnowsTheProposerThatGaveUp` in e2e/shapes.
