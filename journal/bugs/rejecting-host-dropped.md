# A host whose firewall begins to reject is dropped, and serves through pauses

Found by a model tester of services and tools.

**How it showed.** A rule with `reject with tcp reset` was loaded on a living host. The audit log said that it was gone, `lull pause` succeeded, and its service answered a client in the pause.

**Cause.** The inquest took refusals at all of a host's ports for proof that its processes had ended. The admission gate made the same guess the other way round: an idle host that everyone refused
took the fleet for dead and started a service, though the fleet may have dropped it by then.

**Fix.** A refusal never drops a host that had services. An idle host still leaves when its agent's port refuses, because it now starts nothing unless a daemon answers it, and each witness remembers having answered.
Services' ports are tried only for signs of life.

**Wrong guess.** Counting only ports that another host had once found open. A rule can be loaded after that. The code for it is deleted.

**Tests.** `TestHostThatBeginsToRefuseIsKept` and `TestIdleHostThatEveryoneRefusesStartsNothing` in e2e/churn; `TestAnyDoubtKeepsAHost`.

**Cost.** Availability. When a host's agent and services all die and its machine lives, stops are off until its agent is started or `lull forget` is run; they came back after 3 to 4 s.
An idle host's first service waits while the coordinator and all other agents are down.
