# A restore on one of three took two working ones back to the backup

- **Found by:** a model tester of [the fix that brought eras](old-member-forks-restored-fleets-data.md), before its release.
- **How it showed:** The restored one was cut off at its start, so it was not refused. The other two then set their databases aside.
- **Cause:** Any later era won.
- **Fix:** Nothing gives way to an era that no host or second coordinator has joined. A working leader tells a lone rival how many hosts it has, and the rival ends with an error unless it has more. It keeps its disk.
- **Cost:** Old members wait at their gate until a host has joined the survivor. If most hosts have gone over to it, what the others confirmed meanwhile is only in the files that they set aside.
- **Test:** `TestAWorkingFleetOutlivesAnEraThatWasBegunByMistake`, `TestAnEarlierErasLeaderWithNoHostsGivesWay`.
