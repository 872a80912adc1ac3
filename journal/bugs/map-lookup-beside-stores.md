# A lookup in a map needed a reader on a line between stores

Found by a model tester of conditions. The fix of [condition-left-to-reader](condition-left-to-reader.md) left it, and 8092e76 did not have it.

**How it showed.** In a loop with the lines `p.a += i`, `p.b += 2` and `p.c++`, a logpoint with `big[name]%200 == 199` was suspended as too hot for a reader, and had 0 of 10 hits.

**Cause.** `cond.Avoid` wrote a test for each read and each span in doubt. A lookup has over 20 reads, so two spans took it from 3,776 bytes to 12,880, and it was left out of the stub.

**Fix.** Reads of a map's tables and keys, and of a type's descriptor, are not tested, since no statement assigns them. If the code is still long, the spans go in a table,
and the stub evaluates the term once for each. That lookup now takes 5,728 bytes with 3 spans, and 6,400 with 21. Past 64 spans, the nearest are joined, so any number of fields and globals fits.

**Cost.** Such a term is evaluated several times in a pass. Each pointer or index that the stores go through still takes 100 to 200 bytes, so with some dozens of different ones
and no call or branch between, the term goes to a reader. So does a condition with three such lookups.

**Test.** TestALookupBesideManyDoubtedStoresIsTestedInTheProcess in internal/reader/inspect, and the tests of internal/inject/trap/cond. The tester's case has 10 of 10 hits on a real fleet.
