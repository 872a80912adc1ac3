# A test of the prompt took it that no other goroutine is ever running

Found when `TestPromptListsSymbolsAndDisplays` failed once. It expected nothing from `goroutines -without anyloc main.quote -with running`, but the shop has a
goroutine that wakes every 10 ms. That was running in 1 of 743 pauses, and lull was right to list it.

The test now has three queries whose answer is empty at any moment, and not if `-without` or `running` is ignored. It costs nothing.
