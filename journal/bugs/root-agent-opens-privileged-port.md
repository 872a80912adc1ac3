# An agent opened port 80 for an ordinary user

- **Found by** a model tester of the operator's tools.
- **Showed:** `lull run --probe :80=...` worked for a user who may not bind that port.
- **Cause:** The agent listened with its own rights, whoever asked.
- **Fix:** A privileged port needs `CAP_NET_BIND_SERVICE` in the service, in the agent's user namespace. The next agent checks again, since it takes the probes from the service's memory. A file in the agent's folder vouches for a service that has given up its rights since.
- **Cost:** Such a probe is refused.
- **Test:** `TestAPrivilegedPortIsOpenedOnlyForAServiceThatCouldOpenIt`.
