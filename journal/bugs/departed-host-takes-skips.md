# A host that leaves takes its counts of skipped passes along

Open.

Found by a model tester of the fixes. After a host had been scaled away, `lull breakpoints` went from "0 (1900 skipped)" to a clean "0". A reboot does the same.

Those counts and their reasons are kept only in each agent's `/dev/shm`, and the coordinator adds up the hosts that it has now.

No fix has been tried. The coordinator would have to store each boot's totals, and keep them when the host goes.

TestSkippedPassesOutliveTheirHost in e2e/sharing shows it, as an expected failure.
