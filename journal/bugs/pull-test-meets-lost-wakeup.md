# A test's JetStream pull stalled in the plain build

- **Found by** `TestAProgramSendsStoresAndSeesWhatItWouldWithoutHooks`, once, on crowded cores.
- **How it showed.** `pullByBytes` got `nats: timeout` after 20 s, with no hooks.
- **Cause.** A lost wake-up in nats.go 1.56. `Next` skips a pull that is due while `fetchInProgress` is set. If the goroutine that clears it gets no core until every answer has been read, no pull is open, and nothing wakes `Next`.
- **Fix.** The program calls `Next` anew every 10 ms, within the same 20 s. What is compared is unchanged.
- **Cost.** None.
- **Test.** In a copy of the library that sleeps 30 ms before it clears the flag, the old program timed out and the new one finished. With 20 bytes of each message left uncounted too, the new one failed, as it should.
