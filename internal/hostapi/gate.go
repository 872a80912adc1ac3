package hostapi

import (
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/token"
)

// ExpectGated comes before a breakpoint with a GateKey is set. It reports whether one of its requests may be on the host already.
var ExpectGated = rpc.NewMethod[token.GateKey, bool]("agent/expect-gated")

// GateKey is not zero for a breakpoint that needs the horizon only while a request with that key is in the fleet.
func (i Intent) GateKey() token.GateKey {
	if !i.CanStop() {
		return 0
	}
	return i.Selector().GateKey()
}
