package segment

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"os"
	"slices"
	"time"

	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/statefile"
)

const (
	// copyTime is how long one Copy goes on beginning new parts.
	copyTime = time.Second
	// A store reads all that it has when it starts, and again after each scrubPeriod, at partBytes in each scrubPause.
	scrubPeriod, scrubPause = 6 * time.Hour, 30 * time.Millisecond
)

// Copy answers the call of that name. It never cuts a file short or writes an unsound frame,
// so two copies that are damaged in different places can mend each other.
func (s *Store) Copy(ctx context.Context, request CopyRequest) (reply Copied, _ error) {
	id, began := request.ID, time.Now()
	f := s.pinOrAdd(id)
	defer s.unpin(f)
	f.copying.Lock()
	defer f.copying.Unlock()
	s.mu.Lock()
	start, size := f.sound, f.Size
	s.mu.Unlock()
	if start >= request.Length {
		return Copied{Sound: start}, nil
	}
	if err := statefile.MakeFolder(s.dir); err != nil {
		return reply, err
	}
	disk, err := os.OpenFile(s.path(id), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return reply, err
	}
	defer disk.Close()
	for reply.Sound = start; reply.Sound < request.Length && (reply.Sound == start || time.Since(began) < copyTime); {
		next := Extent{id, reply.Sound, min(partBytes, request.Length-reply.Sound)}
		var frames []byte
		if next.Offset < size {
			frames, _ = s.readFile(next) // or else they are fetched
		}
		if frames == nil {
			if frames, err = s.fetcher.Frames(ctx, request.From, next); err != nil {
				reply.Unfetched, reply.IsCutOff = err.Error(), errors.Is(err, ErrUnreachable)
				break
			}
			if err := s.grow(id, f, next.Offset+int64(len(frames))); err != nil {
				return Copied{}, err
			}
			if _, err := disk.WriteAt(frames, next.Offset); err != nil {
				return Copied{}, err
			}
		}
		reply.Sound += int64(len(frames))
	}
	if err := syncFile(disk, start == 0); err != nil {
		return Copied{}, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if f.sound < start {
		return Copied{}, errors.New("the copy was found damaged meanwhile")
	}
	f.sound, f.IsDamaged = max(f.sound, reply.Sound), f.IsDamaged && reply.Sound < request.Length
	return reply, nil
}

// syncFile also syncs the name of a file that is new.
func syncFile(disk *os.File, isNew bool) error {
	if isNew {
		return statefile.Sync(disk)
	}
	return disk.Sync()
}

// Scrub reads every segment now and then, until ctx ends. So damage is found while the other copy is still sound.
func (s *Store) Scrub(ctx context.Context) {
	for ; ctx.Err() == nil; notify.Sleep(ctx, scrubPeriod) {
		s.mu.Lock()
		ids := slices.Collect(maps.Keys(s.files))
		s.mu.Unlock()
		for _, id := range ids {
			for at := (Extent{id, 0, partBytes}); ; {
				frames, err := s.frames(at)
				if cmp.Or(err, ctx.Err()) != nil {
					break
				}
				at.Offset += int64(len(frames))
				notify.Sleep(ctx, scrubPause*time.Duration(len(frames))/partBytes)
			}
		}
	}
}
