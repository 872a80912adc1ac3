// Package doctor finds what would keep lull from working on a host, and what
// would notice a pause, before anyone depends on it.
package doctor

import (
	"fmt"

	"lull.example/lull/internal/api"
)

// Names of checks.
const (
	CheckKernel      = "kernel"
	CheckPermissions = "permissions"
	CheckBinary      = "binary"
	CheckPath        = "path"
	CheckClock       = "clock"
	CheckPeers       = "peers"
)

// Findingf makes a finding.
func Findingf(level api.Level, check, format string, args ...any) api.Finding {
	return api.Finding{Level: level, Check: check, Text: fmt.Sprintf(format, args...)}
}
