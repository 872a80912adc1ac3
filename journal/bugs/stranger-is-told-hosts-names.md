# A client with no ticket was told the names of hosts and coordinators

- **Found by** a model tester of the operator's tools.
- **Showed:** `/metrics` on a coordinator with an old disk gave its whole refusal.
- **Cause:** Refusals, forwarding and the question of who leads all came before the check of the ticket.
- **Fix:** Each coordinator checks the ticket first. To a stranger every coordinator claims to lead, and names no other.
- **Cost:** One more check of a signature for each call.
- **Test:** `TestAStrangerLearnsNothingOfTheCoordinators`.
