package lend

import (
	"context"
	"errors"
	"time"

	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/snapshot"
	"lull.example/lull/internal/snapshot/dump"
)

// WriteDump answers the call of that name.
func (a *Copies) WriteDump(ctx context.Context, name string) (hostapi.Written, error) {
	c, _, err := a.leases.renew(name)
	if err != nil {
		return hostapi.Written{}, err
	}
	whole, err := c.Write(a.Segments, func(chunks int) error {
		a.awaitPace(ctx, time.Duration(chunks*snapshot.ChunkSize)*sendingCost)
		return ctx.Err()
	})
	if errors.Is(err, dump.ErrClosed) {
		err = errCopyGone
	}
	return hostapi.Written{Whole: whole, Lacks: c.Lacks}, err
}
