package hostapi

import (
	"bytes"
	"compress/flate"
	"context"
	"encoding/json"
	"io"
	"slices"
	"sync"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/stitch"
	"lull.example/lull/internal/token"
)

// A stack passes through several daemons and two disks, and is seldom read. So
// each part is packed where it is made, and the parts are joined by the reader.

// maxSegmentBytes limits a PackedSegment before compression. A larger one loses
// the variables of its outer frames.
const maxSegmentBytes = 512 << 10

// A PackedSegment is an api.Segment, as compressed JSON.
type PackedSegment []byte

// A Caller is the segment that waits on a call.
type Caller struct {
	Link    token.Link    `json:"link"`
	Segment PackedSegment `json:"segment"`
}

// A StoredStack is a hit's stack. With no First, it is already joined, in Frames.
type StoredStack struct {
	First   PackedSegment `json:"first,omitempty"`
	Callers []Caller      `json:"callers,omitempty"`
	Frames  []api.Frame   `json:"frames,omitempty"`
}

// A compressor is over a megabyte, so they are reused.
var compressors = sync.Pool{New: func() any {
	w, _ := flate.NewWriter(nil, flate.BestSpeed) // only a bad level is an error
	return w
}}

// Pack packs a segment.
func Pack(segment api.Segment) PackedSegment {
	// Nothing here can fail: a segment always encodes, and a buffer takes all.
	text, _ := json.Marshal(segment)
	if len(text) > maxSegmentBytes {
		text, _ = json.Marshal(shorten(segment))
	}
	var packed bytes.Buffer
	w := compressors.Get().(*flate.Writer)
	defer compressors.Put(w)
	w.Reset(&packed)
	_, _ = w.Write(text)
	_ = w.Close()
	return packed.Bytes()
}

func shorten(segment api.Segment) api.Segment {
	segment.Frames = slices.Clone(segment.Frames)
	room := maxSegmentBytes
	for i, frame := range segment.Frames {
		text, _ := json.Marshal(frame.Locals)
		if room -= len(text); room >= 0 {
			continue
		}
		segment.Frames[i].Locals = nil
		for _, local := range frame.Locals {
			left := api.Variable{Name: local.Name, Type: local.Type, Unavailable: true, Value: "not recorded: the stack is too large"}
			segment.Frames[i].Locals = append(segment.Frames[i].Locals, left)
		}
	}
	return segment
}

// Unpack undoes Pack.
func (p PackedSegment) Unpack() (segment api.Segment, err error) {
	err = json.NewDecoder(io.LimitReader(flate.NewReader(bytes.NewReader(p)), MaxRequestBytes)).Decode(&segment)
	return segment, err
}

// Join returns the stack's frames. A caller that was not stored is unreachable.
func (s StoredStack) Join(ctx context.Context) ([]api.Frame, error) {
	if s.First == nil {
		return s.Frames, nil
	}
	first, err := s.First.Unpack()
	if err != nil {
		return nil, err
	}
	return stitch.Stack(ctx, first, func(_ context.Context, link token.Link) (api.Segment, error) {
		if i := slices.IndexFunc(s.Callers, func(c Caller) bool { return c.Link == link }); i >= 0 {
			return s.Callers[i].Segment.Unpack()
		}
		return stitch.Missing(api.GapUnreachable, ""), nil
	}), nil
}
