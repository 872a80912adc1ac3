# `stepout` in a record said that the fleet is running

Found by a model tester of the clients. `next` and `step` moved in the record, but the prompt sent `stepout` to the fleet.

**Fix.** It goes to the first step in a caller, by the search that an editor's Step Out uses.

**Test.** TestThePromptStepsOutInARecord.
