package api

import "lull.example/lull/internal/base/rpc"

// An administrator's calls about the coordinator's disk.
var (
	// Backup returns the next part of the backup with an id. With none, it begins one.
	Backup = rpc.NewMethod[string, BackupPart]("backup")
	// Recover goes on without a backup, after the coordinator has found its disk to be old or empty.
	Recover = rpc.NewMethod[None, Recovery]("recover")
)

// A BackupPart is some of a backup's file.
type BackupPart struct {
	ID   string `json:"id"`
	Data []byte `json:"data"`
	Last bool   `json:"last"`
	// Damaged, in the last part, names the files that were saved as they are, since no coordinator has a sound copy.
	Damaged []string `json:"damaged,omitempty"`
	// Storing, likewise, names the hits whose snapshots were still being stored, and which the backup may lack.
	Storing []string `json:"storing,omitempty"`
}

// A Recovery says what the fleet goes on with.
type Recovery struct {
	From        string   `json:"from"` // the host whose breakpoints and roster were the newest, if any
	Breakpoints int      `json:"breakpoints"`
	Ended       []int    `json:"ended"`   // breakpoints whose counts are lost
	Unheard     []string `json:"unheard"` // hosts that have not called
	Gap         string   `json:"gap"`     // what may be missing
	// TicketsKept says that users' tickets still work, since their key is newer than the loss.
	TicketsKept bool `json:"tickets_kept"`
}
