package losses

import (
	"fmt"
	"testing"

	"lull.example/lull/internal/base/knownbug"
)

func TestWaitingPassesThatReturnWithTheirDiskAreLostNoMore(t *testing.T) {
	next, theirs := agentsOfOneBoot(t), Backlog{Stored: 3, Waiting: map[int]int{1: 3}}
	var l *Table
	for _, disk := range []Backlog{theirs, {}, theirs} {
		l = next()
		l.NoteBacklog(Uncounted, disk)
		l.Flush()
	}
	var err error
	if l.At(1) > 3 {
		t.Fatalf("%d of 3 passes count as lost", l.At(1))
	} else if l.At(1) > 0 {
		err = fmt.Errorf("the passes are back, and their owner is told %+v", l.FaultsAt(1))
	}
	knownbug.Expect(t, "returned-queue-leaves-its-run", err)
}
