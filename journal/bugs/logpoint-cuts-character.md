# Long text was cut inside a character

Found by a model tester of public reports.

**How it showed.** Valid text of over 200 bytes ended in `\xe8\xaa...+160 more`, as if the service had bad UTF-8. Logpoints, `locals` and `print` all did so.

**Cause.** Text is read up to a number of bytes, and was quoted as it came.

**Fix.** Package `textcut` drops a character's first bytes if the cut took its rest. Strings, bytes, errors' messages, C strings and the excerpts of finished calls use it. The count of what is left out includes those bytes. `%x` still cuts at the limit, since it shows bytes.

**Cost.** Up to three bytes fewer are shown.

**Tests.** `TestLongTextIsCutBetweenCharacters` in internal/reader/inspect, and those of internal/base/textcut.
