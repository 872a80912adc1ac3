# `set` gave two slices of one new array a copy each

Found by a model tester of values, expressions and steps.

**How it showed.** After `set p = newPacket(3)`, a write to `p.body` no longer showed in `p.wire`.

**Cause.** What each pointer led to was copied by itself.

**Fix.** A pointer into what has been copied leads into that copy. Other overlaps of data that can change are refused.

**Cost.** A value whose smaller slice comes before the larger is refused.

**Since.** [Every new slice is refused](set-slice-kills-service.md), so only data that cannot change is copied.

**Test.** `TestASetDoesWhatGoWouldOrIsRefused` in internal/reader/inspect.
