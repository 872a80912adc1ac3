# `--header Transfer-Encoding=chunked` never matched

- **Found by** a model tester of bad input.
- **How it showed.** Three chunked uploads gave no hit.
- **Cause.** net/http moves that header and `Trailer` to fields of the request.
- **Fix.** The picker is given those fields too.
- **Cost.** None.
- **Test.** `checkReach` in e2e/links.
