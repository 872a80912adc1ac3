# One bad byte anywhere in `coordinator.db` lost the whole audit log

Found by a model tester of stored data, who changed a byte in a logpoint's message.

**Cause.** A damaged file is set aside, and agents restored everything but the audit log.

**Fix.** A coordinator whose log is empty reads every page of the newest such file, and takes each entry whose checksum proves it to be of that log. It follows no pointers, so damage hides only what it touches. The log then says that it was salvaged.

**Test.** TestTheAuditLogOutlivesDamageToItsFile.

**Cost.** That start reads the whole old file. Not measured. An entry whose write had failed may turn up from a free page.
