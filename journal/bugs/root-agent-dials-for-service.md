# A root agent dialled a probe's target with its own rights

- **Found by** a reading of what the agent opens on a service's word.
- **Showed:** With `--probe`, an ordinary user had root connect to any address and send it a GET. That passed a firewall rule for that user, and left the service's network namespace.
- **Cause:** The socket was the agent's.
- **Fix:** For a service that is not root's, each socket is made with the service's user and group, in its network namespace. So are those that look up the target's name. It replaces the dialer's own before it connects, so no thread waits with another's ids.
- **Cost:** If such a service has a network namespace of its own, its target is an address in there, and the agent needs `CAP_SYS_ADMIN`. The probe's own port is still in the agent's namespace, where the prober is.
- **Test:** `TestATargetIsDialledWithTheRightsOfItsService`.
