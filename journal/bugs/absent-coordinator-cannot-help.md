# A coordinator that was absent cannot help to replace a lost leader

- **Found by:** a model tester of the three coordinators.
- **How it shows:** One is away for over 10 s. Another is lost for good before it returns. The two that are left elect nobody.
- **Cause:** The leader took the absent one's vote, so that the others could restart without it. Only a leader gives it back.
- **Open:** No fix was built. If it kept its vote, it could elect a member whose disk is old, since that one's gate would not have waited for it. A rule for when it may vote again needs the gate's simulation first. Nothing confirmed is lost: `--alone` on the one that was never away keeps it all.
- **Test:** `TestAnAbsentMemberCanStandInForALostLeader`, which is expected to fail.
