package orders

import (
	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/token"
)

// LastTagKey returns the one that the last agent left beside its services, or zero.
func LastTagKey(dir members.RunDir) token.TagKey {
	var known knownOrders
	_ = members.ReadJSON(dir.OrdersFile(), &known) // with no key, calls carry no tag
	return known.TagKey
}
