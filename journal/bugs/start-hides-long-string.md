# With a start, a long string was shown as only its type

- **Found by** a model tester of bad input.
- **Showed:** `evaluate` of `lull mcp` answered "string".
- **Cause:** Any value with a start was printed as a list of elements.
- **Fix:** A value that has no elements is printed whole.
- **Cost:** None.
- **Test:** `TestAStartHidesNoValueThatHasNoElements`.
