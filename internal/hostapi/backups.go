package hostapi

import (
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
)

// Calls from the coordinator to the agents that still have backups of the fourth release: files that never change, and that they cannot read.
var (
	// GetBackup returns the part at an offset, or fails with rpc.NotFound.
	GetBackup  = rpc.NewMethod[BackupPart, []byte]("agent/get-backup")
	DropBackup = rpc.NewMethod[BackupPart, api.None]("agent/drop-backup")
)

// BackupPartBytes is the size of every part but a backup's last, which is shorter.
const BackupPartBytes = 512 << 10

// A BackupPart is a piece of the backup with a name.
type BackupPart struct {
	Name   string `json:"name"`
	Offset int64  `json:"offset,omitempty"`
}
