# Delve's clients could not read the rest of a long map

Found by a model tester of the clients. They load 64 entries and then ask for `m[64:]`, to which lull answered "cannot slice".

**Cause.** The text went to lull's evaluator, which has only Go's slices.

**Fix.** If an expression fails, and is a map followed by `[N:]`, `lull dlv` reads that map from its entry N on. As in Delve, the length stays that of the whole map.

**Test.** `TestDelvesClientPagesAMap` in e2e/frontend.
