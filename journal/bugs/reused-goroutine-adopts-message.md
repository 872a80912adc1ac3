# A new goroutine became the handler of an old message

- **Found by** a model tester of the connectors.
- **How it showed.** `--mine` fired for 20 of others' orders, each with the owner's old publish as its proven sender.
- **Cause.** The goroutine had inherited the message, and ran on the g of its ended handler. Only that address was compared.
- **Fix.** Such a goroutine notes at its start that the message's turn on its g has ended.
- **Cost.** None.
- **Test.** `checkReusedGoroutine` in e2e/links.
