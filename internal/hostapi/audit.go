package hostapi

import (
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
)

// Calls from the coordinator to the agents on which the fourth release kept a sealed copy of its audit log.
var (
	DropAudit = rpc.NewMethod[AuditPage, api.None]("agent/drop-audit")
	// GiveAudit returns the entries after Last, as far as they fit in a page.
	GiveAudit = rpc.NewMethod[AuditPage, AuditPage]("agent/give-audit")
)

// AuditPageEntries is the most entries in a page, and AuditPageBytes the size at which it ends.
const AuditPageEntries, AuditPageBytes = 1000, 1 << 20

// An AuditPage is a part of the log of the coordinator with some identity.
type AuditPage struct {
	Identity string            `json:"identity"`
	Sealed   map[uint64][]byte `json:"sealed,omitempty"` // by index
	Last     uint64            `json:"last,omitempty"`
}
