//go:build linux

package links

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"strings"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/knownbug"
)

// Steps go through a loop's turn, and then to the requester.
func checkStepToRequester(f *fleet) {
	before, _, _ := strings.Cut(string(rig.Must(os.ReadFile("../../"+source+"/relay/nats.go"))), "// the turn begins")
	first := 1 + strings.Count(before, "\n")
	f.Admin.Do("break", "relay", fmt.Sprint("relay/nats.go:", first), "--mine", "--times", "1")
	f.stopOn("request-in-loop:a", func(int, *api.Hit) {
		for _, want := range []int{first + 1, first + 2} {
			if hit := rig.Ask[api.FleetState](f.Admin, "next").Hit; hit.Process != "a" || hit.Line != want {
				f.t.Fatalf("the step ended in %s on line %d, want line %d", hit.Process, hit.Line, want)
			}
		}
		var stayed error
		if hit := rig.Ask[api.FleetState](f.Admin, "next").Hit; hit.Process != "door" {
			stayed = fmt.Errorf("the last step ended in %s with the note %q", hit.Process, hit.Note)
		}
		t := f.t
		knownbug.Expect(t, "next-moves-to-others-message", stayed)
	}, "Lull-Tag", "admin")
}

// The first request waits until the second has done its job, and its own.
func checkCaptureOfOthersJob(f *tiesFleet) {
	id := rig.Ask[api.Breakpoint](f.Admin, "break", "ties", "main.write", "--capture").ID
	joined := f.post("/join-and-stay")
	f.post("/call-leader")()
	var hits []api.Hit
	rig.Until(f.t, "both jobs are captured", func() bool {
		hits = rig.Must(api.GetHits.Call(f.t.Context(), f.Admin.API(), api.HitsRequest{Breakpoint: id})).Hits
		return len(hits) == 2
	})
	// Captures are listed in any order, but an ID ends in the number of its process's pass.
	first := slices.MinFunc(hits, func(a, b api.Hit) int { return cmp.Or(len(a.ID)-len(b.ID), cmp.Compare(a.ID, b.ID)) })
	frames := rig.Ask[api.Stack](f.Admin, "stack", "--hit", first.ID).Frames
	if slices.ContainsFunc(frames, func(frame api.Frame) bool { return frame.Hop > 0 && frame.Gap == "" && !frame.Unproven }) {
		f.t.Errorf("the handler's caller is proven for another's job:%s", describe(frames))
	}
	f.post("/leave")()
	joined()
}
