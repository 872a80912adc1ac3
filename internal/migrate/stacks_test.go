package migrate

import (
	"bytes"
	"os"
	"reflect"
	"strings"
	"testing"

	"github.com/fxamacker/cbor/v2"
	"github.com/klauspost/compress/snappy"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/token"
)

// Pack is how format 2 packed a segment.
func Pack(segment api.Segment) packedSegment {
	return snappy.Encode(nil, must.Get(cbor.Marshal(segment)))
}

func TestStoredStackJoinsWhatItHas(t *testing.T) {
	near, far := token.Link{Incarnation: 1, Sequence: 1}, token.Link{Incarnation: 2, Sequence: 1}
	stored := storedStack{
		First:   Pack(api.Segment{Frames: []api.Frame{{Function: "inner"}, {Function: "outer"}}, Caller: near}),
		Callers: []storedCaller{{near, Pack(api.Segment{Frames: []api.Frame{{Function: "caller"}}, Caller: far})}},
	}
	frames, err := Frames(t.Context(), must.Get(cbor.Marshal(stored)))
	if err != nil || len(frames) != 4 {
		t.Fatalf("%d frames, %v", len(frames), err)
	}
	if frames[2].Function != "caller" || frames[2].Hop != 1 || frames[3].Gap != api.GapUnreachable {
		t.Errorf("the callers are %+v", frames[2:])
	}
	if _, err := (storedStack{First: packedSegment("damaged")}).Join(t.Context()); err == nil {
		t.Error("a damaged stack was read")
	}
}

// The file has one stack as a capture and as a stop, written by the first release.
func TestStacksOfFormat1Open(t *testing.T) {
	order := api.Variable{Name: "order", Value: "{ID: 4}", Children: []api.Variable{{Name: "ID", Value: "4"}}}
	want := []api.Frame{
		{Function: "inner", Place: api.Place{Incarnation: 7, G: 9}, Locals: []api.Variable{order}},
		{Function: "caller", Hop: 1},
	}
	for stack := range bytes.Lines(must.Get(os.ReadFile("testdata/format1-stacks.jsonl"))) {
		if got, err := Frames(t.Context(), stack); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%s gave %+v, %v", stack, got, err)
		}
	}
}

func TestPackKeepsAllOfALargeSegment(t *testing.T) {
	locals := []api.Variable{{Name: "text", Value: "\xff" + strings.Repeat("x", 1<<20)}}
	want := api.Segment{Frames: []api.Frame{{Locals: locals}, {Locals: []api.Variable{}}, {}}}
	if got, err := Pack(want).Unpack(); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("it came back changed, with error %v", err)
	}
}
