# A snapshot lacked the values that `set` had made

**How it showed.** After `set 'o.Customer = "zed"'` and `continue --keep`, the string read as "not captured". So did it in every later snapshot of that process, and so did a new error, boxed number or slice.

**Cause.** `set` puts all such values in the heap of the trap stub's shared file. A snapshot left that whole file out, since it is lull's own and has megabytes of rings.

**Fix.** A snapshot copies that heap without its rings, which is a few pages. A list of the values would be exact, but an agent that restarts would need it in the file's layout.

**Test.** TestCopiesHaveTheValuesThatSetMade in e2e/snapshots. It also checks a later capture, which follows types and had no such fault.
