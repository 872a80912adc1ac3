# A plain build's source was not kept if only its second host had it

- **Found by** a model reviewer of the code.
- **Showed:** It was read, not run: the coordinator stored an archive without those files, for good.
- **Cause:** It asked one host, and took its "not here" as final.
- **Fix:** A file that the first host lacks is asked of the other hosts that run the build just then. A host is left alone after one failure to answer, or once it has lacked eight more files than it had.
- **Cost:** Up to 16 calls to each further host that has no source, for each plain build.
- **Test:** `TestSourceIsFoundOnWhicheverHostHasIt`, with made-up hosts.
