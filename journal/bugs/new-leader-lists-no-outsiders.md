# A new leader said that no pod was outside the fleet

Found by a model's review. The list is only in memory, so with the controller down a new leader had none, and no warning.

**Fix.** The database records that a controller reports. A leader that has had no list says so.

**Test.** `TestANewLeaderSaysThatItLacksTheListOfOutsiders` in internal/coordinator/status.
