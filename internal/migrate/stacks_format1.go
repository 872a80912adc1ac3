package migrate

import (
	"bytes"
	"compress/flate"
	"context"
	"encoding/json"
	"io"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/hostapi"
)

// joinFormat1 reads a stack that was stored in format 1, which is JSON. A stop's
// is joined already, and the parts of a capture's are deflated JSON.
func joinFormat1(ctx context.Context, data []byte) ([]api.Frame, error) {
	var stored struct {
		storedStack
		Frames []api.Frame `json:"frames"`
	}
	if err := json.Unmarshal(data, &stored); err != nil || stored.First == nil {
		return stored.Frames, err
	}
	return stored.join(ctx, func(p packedSegment) (segment api.Segment, err error) {
		err = json.NewDecoder(io.LimitReader(flate.NewReader(bytes.NewReader(p)), hostapi.MaxRequestBytes)).Decode(&segment)
		return segment, err
	})
}
