# A bad byte in the leader's file kept another from catching up

- **Found by:** a model tester of the three coordinators.
- **How it showed:** A member with an empty disk never became ready, though the third had a sound copy.
- **Cause:** The leader checked its file only at its start, and sent it unchecked.
- **Fix:** It checks the whole file before it sends it. If that finds damage, it sets the file aside and takes the next leader's.
- **Cost:** One more read of the file for each copy.
- **Test:** `TestALeaderWithADamagedFileMakesWayForASoundOne`.
