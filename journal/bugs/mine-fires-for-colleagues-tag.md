# Two users had one tag

- **Found by** a model tester of many users on one fleet.
- **How it showed.** `--mine` of `rosa.n.diaz` fired for the requests of `joao.q.wang`.
- **Cause.** A tag is a hash of 32 bits, and the token has no room for more.
- **Fix.** `lull invite` refuses a new name whose tag a user has.
- **Cost.** About one name in 1.7 million is refused among 2,500 users. A pair that is already invited stays as it is.
- **Test.** `TestANameWithAnothersTagIsRefused` in e2e/links.
