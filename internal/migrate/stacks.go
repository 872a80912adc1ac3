package migrate

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"sync"

	"github.com/fxamacker/cbor/v2"
	"github.com/klauspost/compress/snappy"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/stitch"
	"lull.example/lull/internal/token"
)

// Formats 1 and 2 stored a stack as its rendered segments. Those stay as they are, and are converted each time they are read.

// A packedSegment is an api.Segment, as CBOR in a Snappy block.
type packedSegment []byte

// A storedCaller is the segment that waits on a call.
type storedCaller struct {
	Link    token.Link    `json:"link"`
	Segment packedSegment `json:"segment"`
}

// A storedStack is a hit's stack.
type storedStack struct {
	First   packedSegment  `json:"first,omitempty"`
	Callers []storedCaller `json:"callers,omitempty"`
}

// A program's names and strings need not be UTF-8. Only a bad option is an error.
var unpacking, _ = cbor.DecOptions{UTF8: cbor.UTF8DecodeInvalid, MaxArrayElements: math.MaxInt32}.DecMode()

func (p packedSegment) Unpack() (segment api.Segment, err error) {
	if size, _ := snappy.DecodedLen(p); size > hostapi.MaxRequestBytes {
		return segment, fmt.Errorf("a part of the stack is larger than the limit of %d bytes", hostapi.MaxRequestBytes)
	}
	data, err := snappy.Decode(nil, p)
	if err == nil {
		err = unpacking.Unmarshal(data, &segment)
	}
	return segment, err
}

// Join returns the stack's frames. A caller that was not stored is unreachable.
func (s storedStack) Join(ctx context.Context) ([]api.Frame, error) {
	return s.join(ctx, packedSegment.Unpack)
}

func (s storedStack) join(ctx context.Context, unpack func(packedSegment) (api.Segment, error)) ([]api.Frame, error) {
	callers := map[token.Link]func() (api.Segment, error){}
	for _, caller := range s.Callers {
		segment := sync.OnceValues(func() (api.Segment, error) { return unpack(caller.Segment) })
		callers[caller.Link] = segment
		go segment() //nolint:errcheck // the walk gets the error
	}
	first, err := unpack(s.First)
	if err != nil {
		return nil, err
	}
	return stitch.Stack(ctx, first, func(_ context.Context, link token.Link) (api.Segment, error) {
		if segment := callers[link]; segment != nil {
			return segment()
		}
		return stitch.Missing(api.GapUnreachable, ""), nil
	}), nil
}

// Frames returns the frames of a stack as format 1 or 2 stored it.
func Frames(ctx context.Context, data []byte) ([]api.Frame, error) {
	if bytes.HasPrefix(data, []byte("{")) {
		return joinFormat1(ctx, data)
	}
	var stored storedStack
	if err := unpacking.Unmarshal(data, &stored); err != nil {
		return nil, err
	}
	return stored.Join(ctx)
}
