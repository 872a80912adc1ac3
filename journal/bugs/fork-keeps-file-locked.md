# A snapshot's fork kept a file locked

Found by a model tester of snapshots. The service had mapped it privately, and then unmapped and closed it.

**Cause.** The fork dropped only shared mappings of named files.

**Fix.** It drops every mapping of a file that is no program. Pages that the process has written there are read at the fork's moment, as shared memory is. The request waits up to 10 ms for the fork to have done so.

**Cost.** A process with over eight such mappings, or over 256 KiB written in them, needs a pause.

**Test.** `TestAForkKeepsNoFileOpenThroughAMapping`.
