# The page showed old state as current

Found by model testers of the clients. The tests are in e2e/frontend, and run in Chromium.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| An open stop kept its values after `set`, and said "stopped here" after `next` or `continue` | Only `#/stop` was read again, and only at a new stop. Nothing told of a `set`. | The fleet's state counts sets. A view of anything but a recording is read again when that count, the stop or the pause changes, and all its reads name its hit. | `TestThePageFollowsAnOpenStop` |
| "Running" with the coordinator hung | The watch had no time limit | It has 6 s, twice the longest that an answer takes | `TestThePageSaysThatTheCoordinatorHangs` |
| An error stayed after an outage | A view was read once | It is read again when the coordinator is back | `TestThePageRecoversFromAnOutage` |
| A slow answer had a newer expression's name | The box was read again after the wait | It is read once | `TestThePageNamesASlowAnswerAsItWasAsked` |
| A second tab kept a hit after a revocation | The first had removed the shared secret, so the second took itself for logged out already | A tab goes by its own visit, and follows the others' logins and logouts | `TestThePageEndsInEveryTabAtARevocation` |
| A click opened another hit | New hits moved the rows each second | The list is held, and says so, while the pointer or the keyboard is on it | `TestThePageKeepsAHitUnderThePointer` |

The cost: opened variables close when a live view is read again, and the fleet's view loses its filters after an outage.
