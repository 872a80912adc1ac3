# Replies to a subject from `NewRespInbox` were lost

- **Found by** a model tester of the connectors.
- **How it showed.** With a breakpoint on a line that never ran, a program that subscribed to such a subject got no replies.
- **Cause.** The hook lengthened every reply subject under the connection's prefix, so the answer went where nobody listened.
- **Fix.** Only a subject that the connection's own table of requests has is lengthened.
- **Cost.** Such a request is followed only as a publish is.
- **Test.** `TestAProgramSendsStoresAndSeesWhatItWouldWithoutHooks` in internal/weave, with `useOwnInbox` of testdata/links/alike.
