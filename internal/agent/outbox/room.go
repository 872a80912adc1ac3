package outbox

import (
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/hostapi"
)

// Past these limits a hit is still listed, without its stack or message, and says why.
const (
	// queueBytes is for hits that are in memory, since no disk has taken them yet.
	queueBytes = 128 << 20
	// Passes that wait to be counted have waitingBytes on the disk. One breakpoint cannot take it all.
	waitingBytes, waitingBytesEach = 128 << 20, 32 << 20
)

// writeBytes is about the most in one write, so that a backlog gets onto a disk that has little room.
const writeBytes = 8 << 20

func bytesOf(record *hostapi.HitRecord) int {
	return len(record.Stack) + len(record.Message) + record.Batch.Bytes()
}

// stripped leaves a stop as it is: its user waits for it, and there are few.
func stripped(record hostapi.HitRecord, why string) hostapi.HitRecord {
	if record.Kind == api.HitUndecided { // its note has its reason
		record.Stack, record.Builds, record.Revision = nil, nil, 0
	}
	if bytesOf(&record) == 0 || record.Batch != nil || record.Kind != api.HitCapture && record.Kind != api.HitLog {
		return record
	}
	record.Stack, record.Builds, record.Revision, record.Message = nil, nil, 0, ""
	return record.WithUnread(why)
}

func firstWrite(queue []queuedHit) []queuedHit {
	size := 0
	for i := range queue {
		if size += bytesOf(&queue[i].record); size > writeBytes {
			return queue[:i+1]
		}
	}
	return queue
}

// A waitingRoom sums up the passes that wait to be counted.
type waitingRoom struct {
	Waiting   map[int]int   `json:"waiting,omitempty"`    // by breakpoint
	Bytes     map[int]int   `json:"bytes,omitempty"`      // by breakpoint
	FullSince map[int]int64 `json:"full_since,omitempty"` // see Outbox.FullSince
}

var waitingRooms = store.Table[waitingRoom]("waiting-room")

func editRoom(tx *store.Tx, edit func(*waitingRoom)) {
	room := waitingRooms.At(tx, "passes")
	if room.Waiting == nil || room.Bytes == nil {
		room.Waiting, room.Bytes = map[int]int{}, map[int]int{}
	}
	if room.FullSince == nil {
		room.FullSince = map[int]int64{}
	}
	edit(&room)
	waitingRooms.Put(tx, "passes", room)
}

// enter returns a pass as it may be stored. The first to wait keep their stacks, since with --times those are the hits.
func (r *waitingRoom) enter(pass hostapi.HitRecord) hostapi.HitRecord {
	all := 0
	for _, bytes := range r.Bytes {
		all += bytes
	}
	if own := r.Bytes[pass.Breakpoint]; own >= waitingBytesEach || own > 0 && all >= waitingBytes {
		pass = stripped(pass, "too many passes were waiting to be counted")
	}
	r.Waiting[pass.Breakpoint]++
	r.Bytes[pass.Breakpoint] += bytesOf(&pass)
	return pass
}

// leave allows for passes that an older lull stored, which never entered.
func (r *waitingRoom) leave(pass *hostapi.HitRecord) {
	r.Waiting[pass.Breakpoint]--
	r.Bytes[pass.Breakpoint] = max(0, r.Bytes[pass.Breakpoint]-bytesOf(pass))
	if r.Waiting[pass.Breakpoint] <= 0 {
		delete(r.Waiting, pass.Breakpoint)
		delete(r.Bytes, pass.Breakpoint)
		delete(r.FullSince, pass.Breakpoint)
	}
}

// Waiting counts the passes that wait, by breakpoint.
func (o *Outbox) Waiting() map[int]int {
	room, _ := waitingRooms.Load(o.db, "passes") // a damaged file restarts the agent
	return room.Waiting
}
