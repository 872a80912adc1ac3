# Coordinators with nearly full disks passed the lead back and forth

- **Found by:** a model tester of [the handover](full-leader-keeps-lead.md), before its release.
- **How it showed:** The leader changed 48 times in 25 s.
- **Cause:** One rule preferred a member with room, and another one with every file.
- **Fix:** There is one rule, in which the files count first.
- **Cost:** A full leader stays if the only member with room lacks a file.
- **Test:** `TestTheLeadGoesToADiskWithRoomAndEveryFile`, which needs root.
