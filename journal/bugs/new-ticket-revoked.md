# A ticket of a new key was ended by a revocation under the old key

Found by a model tester of the operator's tools. After the coordinator's home was lost, a user was invited again. Her ticket worked until the first agent rejoined.

**Cause.** The agent brought the old key's revocations, and they were merged.

**Fix.** An agent leaves them out when its ticket names another key than the one that it last joined.

**Test.** TestAnOldKeysRevocationsEndNoNewTicket.

**Cost.** None. An agent that has lost its own disk as well does not know the old key, and still brings them; the user must then be invited once more.
