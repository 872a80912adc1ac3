# `lull build` made a program for arm64 with no word that no agent can run it

- **Found by** a model reviewer.
- **How it showed.** `GOARCH=arm64 lull build` succeeded and printed nothing. The program lacked kept variables and some hooks, and lull runs services on linux/amd64 only.
- **Fix.** A build for any other system or machine warns, and says what to set. It still succeeds, since one Dockerfile often builds an image for both machines.
- **Test.** `TestABuildThatNoAgentCanRunSaysSo` in internal/weave.
