package checkpoints

import (
	"fmt"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/snapshot"
	"lull.example/lull/internal/token"
)

// A series is the checkpoints of one request. It does no I/O, and its Service's lock guards it.
type series struct {
	mark token.Series
	// began and last are the times of its first hit and its last checkpoint.
	began, last time.Time
	budget
	entries []*entry
	// processes are those that the request is known to be in. A mark that comes from any other is a stale one.
	processes map[uint64]bool
	// owed has the calls that the request is inside. The end of each needs a checkpoint.
	owed map[token.Link]bool
	// hits counts the passes that want it, and works the parts of the request that have yet to end.
	hits, works int
	// isClosed says that it takes no more checkpoints, and end why not, unless the request has ended.
	isClosed bool
	end      string
}

// An entry is a checkpoint that no snapshot holds yet.
type entry struct {
	snapshot.Checkpoint
	image, caller snapshot.Stored
	// awaited counts those two that have yet to come.
	awaited int
	// declined says why it is not to be taken, if so.
	declined string
}

// take reports whether a report of its wait is the last.
func (e *entry) take(copied hostapi.CheckpointCopy) bool {
	switch {
	case copied.Lacks != "":
		e.Gap, e.Lacks = api.GapNotKept, copied.Lacks
	case copied.Image.Image.Size > 0:
		e.image, e.Own = copied.Image, copied.Image.Part()
	default:
		return false
	}
	e.awaited--
	return true
}

func (s *series) close(why string) {
	if !s.isClosed {
		s.isClosed, s.end = true, why
	}
}

// ask returns nil unless a goroutine may have a checkpoint.
func (s *series) ask(in api.Process, request hostapi.CheckpointRequest, now time.Time) (*entry, *wait) {
	from := in.Incarnation
	if !request.Answers.IsZero() {
		from = uint64(request.Answers.Incarnation)
	}
	if s.isClosed || !s.processes[from] {
		return nil, nil
	}
	if len(s.entries) == snapshot.MaxCheckpoints {
		s.close(fmt.Sprintf("its checkpoints end in %s, since a request has at most %d", in.Name, snapshot.MaxCheckpoints))
		return nil, nil
	}
	trapped := now.Add(-request.Waited)
	w := s.grant(trapped)
	if w == nil {
		s.close(fmt.Sprintf("its checkpoints end in %s, after %d, since more would delay the request by over %v", in.Name, len(s.entries), s.total))
		return nil, nil
	}
	e := &entry{Checkpoint: snapshot.Checkpoint{Member: snapshot.Member{Process: in}, Progress: request.Progress, Answers: request.Answers}, awaited: 1}
	s.entries, s.processes[in.Incarnation], s.last = append(s.entries, e), true, now
	switch delete(s.owed, request.LastCall); {
	case request.Answers.IsZero():
	case s.affords(len(s.owed)+3, trapped): // with its own two, and the end of a call that it makes
		s.owed[request.Answers] = true
	default: // since steps can pass over a callee, but not over the way back
		e.declined = fmt.Sprintf("the rest of the %v that a request may wait was kept for its way back", s.total)
	}
	return e, w
}

// workEnded is told of each part of the request. The error says why the end of one is not known.
func (s *series) workEnded(in api.Process, err error) {
	if s.works--; err != nil {
		s.close(fmt.Sprintf("its checkpoints end with the request still in %s: %v", in.Name, err))
	} else if s.works == 0 {
		s.close("")
	}
}

// ready counts the first entries, which are final.
func (s *series) ready() (count int) {
	for count < len(s.entries) && s.entries[count].awaited == 0 {
		count++
	}
	return count
}

func (s *series) isFinal() bool { return s.isClosed && s.ready() == len(s.entries) }
