# A caller that ended right after its call could never be read

Found by a model tester of stored data, with a job that makes one call. A capture called its host unreachable, and a snapshot left it out, though both had copied it.

**Cause.** Builds were fetched only after two sightings a quarter of a second apart, and an agent gave up its own copy if the process ended meanwhile.

**Fix.** A request for a caller or a dump says whether the coordinator has the binary. If not, the agent opens the file before it answers, and copies it in the background;
the file's size and time show whether anyone has written to it since. The coordinator fetches every build that a stored hit needs, without waiting for a reading.

**Test.** TestACallerThatEndsAtOnceCanBeRead.

**Cost.** One copy of the binary on such a caller's host. Not measured. A binary that is overwritten in place within that copy is still lost, and its frames are still called unreachable.
