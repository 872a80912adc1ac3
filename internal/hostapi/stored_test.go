package hostapi

import (
	"encoding/json"
	"strings"
	"testing"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/token"
)

func TestStoredStackJoinsWhatItHasAndShortensWhatIsTooLarge(t *testing.T) {
	near, far := token.Link{Incarnation: 1, Sequence: 1}, token.Link{Incarnation: 2, Sequence: 1}
	large := []api.Variable{{Name: "text", Value: strings.Repeat("x", maxSegmentBytes*2/3)}}
	text, err := json.Marshal(StoredStack{
		First:   Pack(api.Segment{Frames: []api.Frame{{Function: "inner", Locals: large}, {Function: "outer", Locals: large}}, Caller: near}),
		Callers: []Caller{{near, Pack(api.Segment{Frames: []api.Frame{{Function: "caller"}}, Caller: far})}},
	})
	var stored StoredStack
	if err != nil || json.Unmarshal(text, &stored) != nil {
		t.Fatal(err, string(text))
	}
	frames, err := stored.Join(t.Context())
	if err != nil || len(frames) != 4 {
		t.Fatalf("%d frames, %v", len(frames), err)
	}
	if frames[0].Locals[0].Value != large[0].Value || !frames[1].Locals[0].Unavailable || large[0].Unavailable {
		t.Error("only the outer frame's copy should have lost its value")
	}
	if frames[2].Function != "caller" || frames[2].Hop != 1 || frames[3].Gap != api.GapUnreachable {
		t.Errorf("the callers are %+v", frames[2:])
	}
	if _, err := (StoredStack{First: PackedSegment("damaged")}).Join(t.Context()); err == nil {
		t.Error("a damaged stack was read")
	}
}
