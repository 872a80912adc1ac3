# `lull up` took over another fleet's host

- **Found by:** a model tester of the operator's tools.
- **How it showed:** In that host's home, with its agent down, it adopted the service and overwrote the ticket.
- **Cause:** It looked only at the home's `login`, which a host has none of.
- **Fix:** It refuses if the fleet of `host-ticket` answers or has services there, and otherwise keeps that ticket.
- **Cost:** None.
- **Test:** `TestUpLeavesAnotherFleetsHostAlone`.
