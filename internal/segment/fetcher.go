package segment

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"lull.example/lull/internal/base/rpc"
)

const (
	// fetchTimeout is how long one store may take over a read, besides a second for each partBytes of it.
	fetchTimeout = 3 * time.Second
	// partBytes is how much of a segment is moved or checked at a time.
	partBytes = 1 << 20
	// idleTimeout is how long a connection that nobody uses is kept.
	idleTimeout = time.Minute
)

// A Fetcher reads from other stores. It is safe for concurrent use, and its zero value is ready.
type Fetcher struct {
	mu      sync.Mutex
	sources map[Contact]*source
}

type source struct {
	client   *rpc.Client
	expiry   *time.Timer
	silentAt time.Time // when it last failed to answer
}

// connect returns the sources for some contacts, with those that were silent lately last.
func (f *Fetcher) connect(contacts []Contact) (sources []*source) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.sources == nil {
		f.sources = map[Contact]*source{}
	}
	for _, contact := range contacts {
		s := f.sources[contact]
		if s == nil {
			s = &source{client: rpc.NewClient(contact.Address, contact.Fingerprint, contact.Secret)}
			s.expiry = time.AfterFunc(idleTimeout, func() {
				f.mu.Lock()
				defer f.mu.Unlock()
				delete(f.sources, contact)
				s.client.Close()
			})
			f.sources[contact] = s
		}
		s.expiry.Reset(idleTimeout)
		sources = append(sources, s)
	}
	slices.SortStableFunc(sources, func(a, b *source) int { return a.silentAt.Compare(b.silentAt) })
	return sources
}

// Frames returns sound frames, as ReadFrames does, from the first store that has them.
// It fails with ErrUnreachable if any store did not answer, and otherwise with ErrDamaged or ErrLost.
func (f *Fetcher) Frames(ctx context.Context, from []Contact, at Extent) ([]byte, error) {
	failure := ErrLost
	for _, s := range f.connect(from) {
		patient, cancel := context.WithTimeout(ctx, fetchTimeout+time.Duration(at.Size/partBytes)*time.Second)
		frames, err := ReadFrames.Call(patient, s.client, at)
		cancel()
		if frames = soundFrames(at.Segment, at.Offset, frames); err == nil && len(frames) > 0 {
			return frames, nil
		}
		switch code := rpc.CodeOf(err); {
		case ctx.Err() != nil:
			return nil, ctx.Err()
		case code == rpc.NotFound:
		case err == nil || code == CodeDamaged:
			if !errors.Is(failure, ErrUnreachable) {
				failure = ErrDamaged
			}
		default:
			failure = fmt.Errorf("%w: %v", ErrUnreachable, err) //nolint:errorlint // its code is not this call's
			f.mu.Lock()
			s.silentAt = time.Now()
			f.mu.Unlock()
		}
	}
	return nil, failure
}

// Read returns the blocks at some extents of one segment. Those that follow each other take one call together.
func (f *Fetcher) Read(ctx context.Context, from Location, extents ...Extent) (blocks [][]byte, _ error) {
	for len(extents) > 0 {
		run := extents[0]
		for _, next := range extents[1:] {
			if next.Offset != run.End() || run.Size+next.Size > partBytes {
				break
			}
			run.Size += next.Size
		}
		frames, err := f.Frames(ctx, from.From, run)
		if err != nil {
			return nil, err
		}
		for offset := run.Offset; len(frames) > 0 && len(extents) > 0 && extents[0].Offset == offset; extents = extents[1:] {
			size := frameSize(frames)
			block, err := from.Key.open(extents[0], frames[:size:size])
			if err != nil {
				return nil, err
			}
			blocks, frames, offset = append(blocks, block), frames[size:], offset+int64(size)
		}
	}
	return blocks, nil
}
