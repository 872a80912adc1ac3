# The next user of a tab found a revoked user's expressions

- **Found by** a model tester of the page.
- **Showed:** They were listed after the login.
- **Cause:** Only Log out loaded the page afresh.
- **Fix:** So does any change of the user's name.
- **Cost:** None.
- **Test:** `TestThePageSaysWhatCameOfEachAction`, in Chromium.
