# `lull up` refuses a size of a gigabyte or more

Found by a model tester of the operator's tools.

**How it showed.** `--snapshot-disk 20GB` failed, and nothing started.

**Cause.** The option is passed on in bytes, and the parser took only nine digits.

**Fix.** It takes all that it can print, and refuses a size that would overflow.

**Test.** `TestASizeReadsWhatItWrites` in internal/front/client.

**Cost.** None.
