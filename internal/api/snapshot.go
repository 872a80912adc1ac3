package api

import (
	"time"

	"lull.example/lull/internal/base/rpc"
)

// Methods about snapshots. Every role may list them. Only the owner or an administrator may save or discard one.
// A stop that was kept unasked is read and saved only by its owner.
var (
	GetSnapshots = rpc.NewMethod[None, SnapshotList]("snapshots")
	GetSteps     = rpc.NewMethod[HitRequest, StepList]("steps")
	GetSaved     = rpc.NewMethod[SavedRequest, SavedPart]("saved")
	Discard      = rpc.NewMethod[HitRequest, Snapshot]("discard")
)

// MaxRecord is the most steps in one record.
const MaxRecord = 1000

// A Snapshot is a hit whose processes were kept.
type Snapshot struct {
	Hit       Hit      `json:"hit"`
	Steps     int      `json:"steps"`
	Processes []string `json:"processes"`
	Builds    []string `json:"builds"`
	Bytes     int64    `json:"bytes"` // of one copy, without what it shares with earlier snapshots
	// Checkpoints counts those that its request has. DelayMS is then the fleet time for which the request waited, for those and for the snapshot.
	Checkpoints int     `json:"checkpoints,omitempty"`
	DelayMS     float64 `json:"delay_ms,omitempty"`
	// Paused says that its processes were copied in one pause. Otherwise each is of its own moment, while the request waited.
	Paused bool `json:"paused"`
	// HeldMS is the real time from the announcement of its hit until every host ran again. It is 0 for a kept stop, and if the fleet ran.
	HeldMS  float64   `json:"held_ms"`
	Expires time.Time `json:"expires"`
	// HeapsExpire is when it keeps only its request's own pages, unless someone has read it by then.
	HeapsExpire time.Time `json:"heaps_expire,omitzero"`
}

// SnapshotList has everyone's snapshots, oldest first.
type SnapshotList struct {
	Snapshots []Snapshot `json:"snapshots"`
	// Incomplete says why some may be missing.
	Incomplete string `json:"incomplete,omitempty"`
}

// HitRequest names a snapshot by its hit, or by any of its steps.
type HitRequest struct {
	Hit string `json:"hit"`
}

// StepList has a snapshot's hit, and then each recorded step.
type StepList struct {
	Steps []Hit `json:"steps"`
	// Values is set by a client that has kept only the steps at which an expression changed. It has one for each.
	Values []Variable `json:"values,omitempty"`
}

// SavedRequest reads a part of a snapshot's file, or of one of its builds.
type SavedRequest struct {
	Hit    string `json:"hit"`
	Build  string `json:"build,omitempty"`
	Offset int64  `json:"offset"`
	// Source, if it is one of SourceParts, asks for that part of the build's source. A part that was not kept has no data.
	Source string `json:"source,omitempty"`
}

// SourceParts names the parts of a build's source: the program's own files, and its libraries'.
var SourceParts = []string{".own", ".libraries"}

// A SavedPart has no data at the end of its file.
type SavedPart struct {
	Snapshot Snapshot `json:"snapshot"`
	Data     []byte   `json:"data"`
	// Doubt, in the first part of the snapshot's own file, says why none of its private steps is certain. It is usually empty.
	Doubt string `json:"doubt,omitempty"`
}
