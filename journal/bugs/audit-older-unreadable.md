# `lull audit` gave at most 10,000 entries, and did not say so

Found by a model tester of stored data.

**Cause.** The call had a limit, and no way to ask for the rest.

**Fix.** A page says where the next begins, and the command follows them.

**Test.** TestAllOfTheAuditLogCanBeRead.

**Cost.** The client holds all that it asked for in memory.
