# `--json` passed on characters that steer a terminal

- **Found by** a model tester of bad input.
- **Showed:** U+009B and U+202E from a request's path were printed as they were.
- **Cause:** JSON requires escapes only below U+0020.
- **Fix:** Whatever the plain output escapes is written as `\uXXXX`. A parser gets the same strings.
- **Cost:** One more copy of the output.
- **Test:** `TestJSONCannotSteerATerminal`.
