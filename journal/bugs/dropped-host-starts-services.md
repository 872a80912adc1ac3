# A dropped host that reaches only its peers starts services outside the fleet

Admitted in [gone-hosts](../gone-hosts.md). A model found the part that was left by reading the code.

**How it showed.** A peer that knows of the drop already says so, and the service waits. But two idle hosts that are cut off together are both dropped, and neither knows. Each then took the other's answer for leave to start.

**Cause.** Any one answer was enough, though the host that gave it need not be among the inquest's witnesses.

**Fix.** A host's first service needs an answer from a peer that hears the coordinator, or from enough peers to make half the fleet with itself. An inquest needs more than half, so one of its witnesses remembers the question or has told of the drop.

**Test.** `TestHostsThatAreCutOffTogetherStartNothing` in internal/agent/admission.

**Cost.** While the coordinator is away, an idle host's first service waits if more than half of the agents are away too.
