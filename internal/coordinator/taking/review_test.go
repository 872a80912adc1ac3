package taking

import (
	"context"
	"fmt"
	"testing"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/store/storetest"
	"lull.example/lull/internal/coordinator/snapshots"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/segment"
	"lull.example/lull/internal/snapshot"
)

func TestARecordSaysWhatItsLaterStepsLack(t *testing.T) {
	review := func(_ context.Context, _ int, _ []string, s hostapi.Shortfall) bool { return s == hostapi.Lost }
	record := &taking{Service: &Service{Review: review}, record: "hit"}
	caller := api.Process{Name: "front", Incarnation: 1}
	lost := snapshot.Member{Process: caller, Gap: api.GapUnreachable, Lacks: "not copied"}
	var moments []snapshot.Moment
	for _, member := range []snapshot.Member{{Process: caller}, lost, lost} {
		moments = append(moments, snapshot.Moment{Members: []snapshot.Member{member}})
		record.moments = append(record.moments, &gathering{walk: new(walk), members: map[uint64]*copied{1: {}}})
	}
	var hit api.Hit
	record.review(&hit, moments, lack{})
	if hit.Note != "at step 1, front: not copied; "+retakenNote || !hit.LetGo {
		t.Errorf("its hit is %+v", hit)
	}
}

type noSegments struct{ snapshots.Segments }

func (noSegments) Add(string, ...segment.Receipt) {}

func TestASnapshotThatOthersCrowdOutLeavesItsBreakpoint(t *testing.T) {
	s := must.Get(snapshots.Open(snapshots.Config{Limits: snapshots.Limits{Bytes: 400}, DB: storetest.Open(t), Segments: noSegments{}, Dir: t.TempDir()}))
	var err error
	for user := 0; err == nil; user++ {
		err = s.Hold(s.Begin(fmt.Sprint(user)), "host", snapshot.Stored{Bytes: 100})
	}
	if !isFault(err) {
		t.Errorf("%q uses it up", err)
	}
}
