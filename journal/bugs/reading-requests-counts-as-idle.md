# A user who read `lull requests` was taken to be idle

- **Found by** a model tester of the clients.
- **Showed:** Her hold ended with the notice that she did nothing.
- **Cause:** Seven routes did not count as work.
- **Fix:** They do now. `status`, `hits` and `breakpoints` still do not, since clients poll them.
- **Cost:** None.
- **Test:** `TestEachRouteHasItsDuties`, which has a table of all routes.
