package snapshots

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"slices"
	"strings"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/segment"
	"lull.example/lull/internal/snapshot"
)

// parts returns the images of a snapshot's processes. One that several steps share comes once for each.
func (k *Kept) parts(withHeaps bool) iter.Seq[snapshot.Part] {
	return func(yield func(snapshot.Part) bool) {
		for member := range k.AllMembers() {
			if !yield(member.Own) || withHeaps && !yield(member.Whole) {
				return
			}
		}
	}
}

func (s *Store) summaryOf(e *entry) summary {
	s.mu.Lock()
	defer s.mu.Unlock()
	return e.sum
}

// IsSafe reports whether all of a snapshot has been on two machines, with its binaries on two coordinators if there are several.
func (s *Store) IsSafe(k *Kept) bool { return !s.lacksCopy(k, true) }

// IsStoring reports whether a finished snapshot is not safe, and may yet be.
func (s *Store) IsStoring(k *Kept) bool { return s.lacksCopy(k, false) }

func (s *Store) lacksCopy(k *Kept, countsLost bool) bool {
	now := s.summaryOf(k.entry)
	if now.IsSafe {
		return false
	}
	if k.fileSize == 0 {
		for part := range k.parts(now.NoHeaps == "") {
			for id, length := range part.Needs {
				if !s.config.Segments.IsSafe(id, length) && (countsLost || s.config.Segments.Problem(id, length) == nil) {
					return true
				}
			}
		}
	}
	return !s.config.HasStored(k.File(), k.Builds())
}

// problemOf returns the worst segments.Index.Problem of an image's segments.
func (s *Store) problemOf(part snapshot.Part) (worst error) {
	for id, length := range part.Needs {
		switch err := s.config.Segments.Problem(id, length); {
		case errors.Is(err, segment.ErrLost):
			return err
		case worst == nil || errors.Is(err, segment.ErrUnreachable):
			worst = err
		}
	}
	return worst
}

// Moment returns one of a finished snapshot's moments as it can be read now. A process whose heap is gone has its request's own pages,
// and one that lacks those too is a gap. Its Lacks and the hit's note say why.
func (s *Store) Moment(k *Kept, step int) *snapshot.Moment {
	moment, noHeaps := k.Moments[step], s.summaryOf(k.entry).NoHeaps
	if k.fileSize > 0 {
		return &moment
	}
	moment.Members = slices.Clone(moment.Members)
	var notes []string
	for i := range moment.Members {
		m := &moment.Members[i]
		if noHeaps != "" && m.Whole.Exists() {
			m.Whole, m.Lacks = snapshot.Part{}, noHeaps
		}
		if loss := s.takeLoss(m); loss != "" {
			m.Lacks, notes = loss, append(notes, m.Process.Name+": "+loss)
		}
	}
	if len(notes) > 1 {
		notes = []string{notes[0], fmt.Sprintf("and %d more processes cannot be read whole", len(notes)-1)}
	}
	notes = slices.DeleteFunc(append([]string{moment.Hit.Note, noHeaps}, notes...), func(note string) bool { return note == "" })
	moment.Hit.Note = strings.Join(notes, "; ")
	return &moment
}

// takeLoss takes from a member the images that cannot be read, and says why.
func (s *Store) takeLoss(m *snapshot.Member) string {
	isGone := func(problem error) bool { return problem != nil && !errors.Is(problem, segment.ErrDamaged) }
	problem := s.problemOf(m.Whole)
	if m.Whole.Exists() && problem == nil {
		return ""
	}
	switch ofOwn := s.problemOf(m.Own); {
	case isGone(problem) && m.Own.Exists() && !isGone(ofOwn):
		m.Whole = snapshot.Part{}
		return fmt.Sprintf("only its request's own pages can be read, and not its heap: %v", problem)
	case isGone(problem) || !m.Whole.Exists() && isGone(ofOwn):
		if m.Gap = api.GapNotKept; errors.Is(ofOwn, segment.ErrUnreachable) || problem == nil {
			problem = ofOwn
		}
		if errors.Is(problem, segment.ErrUnreachable) {
			m.Gap = api.GapUnreachable
		}
		return fmt.Sprintf("its copy cannot be read: %v", problem)
	case cmp.Or(problem, ofOwn) != nil:
		return "each copy of it is damaged somewhere, so a part may not be readable"
	}
	return ""
}

// NoteRead keeps a snapshot's heaps for all of its life. It may be a draft.
func (s *Store) NoteRead(k *Kept) {
	s.mu.Lock()
	isNews := !k.isReadLogged && !k.finished.IsZero() && k.fileSize == 0
	k.sum.IsRead, k.isReadLogged = true, k.isReadLogged || isNews
	s.mu.Unlock()
	if isNews {
		s.config.DB.UpdateBriefly(s.saving(k.entry), func(err error) {
			s.mu.Lock()
			defer s.mu.Unlock()
			k.isReadLogged = err == nil
		})
	}
}

// Read returns a block that names no segment, of the snapshot with a name: a part of its file, or else its sources. It is short at their end.
func (s *Store) Read(name string, at snapshot.Block) ([]byte, error) {
	if at.Offset < 0 || at.Size < 0 || at.Size > snapshot.MaxBlock {
		return nil, rpc.Errorf(rpc.Invalid, "a snapshot is read from an offset in it, %d MiB at a time at most", snapshot.MaxBlock>>20)
	}
	s.mu.Lock()
	k := s.byName[name]
	s.mu.Unlock()
	if k == nil {
		return nil, rpc.Errorf(rpc.NotFound, "the snapshot has expired, or was removed")
	}
	if k.fileSize > 0 {
		return s.readFile(k, at)
	}
	text, err := sources.Load(s.config.DB, string(s.summaryOf(k).Sources))
	text = text[min(at.Offset, int64(len(text))):]
	return text[:min(at.Size, int64(len(text)))], err
}

// File returns a snapshot's blocks, for the length of one call. It may be a draft.
func (s *Store) File(ctx context.Context, k *Kept) snapshot.File {
	return snapshot.File{ReaderAt: blocksOf{s, k.Name}, Cache: new(snapshot.Cache), Segments: func(at segment.Extent) ([]byte, error) {
		blocks, err := s.config.Segments.Read(ctx, at)
		if err != nil {
			return nil, err
		}
		return blocks[0], nil
	}}
}

type blocksOf struct {
	store *Store
	name  string
}

func (b blocksOf) ReadAt(buf []byte, offset int64) (int, error) {
	data, err := b.store.Read(b.name, snapshot.Block{Offset: offset, Size: int64(len(buf))})
	if err == nil && len(data) < len(buf) {
		err = io.EOF
	}
	return copy(buf, data), err
}

// Check reads all of a snapshot's file, if it is one, and fails if that is damaged.
func (s *Store) Check(ctx context.Context, k *Kept) error {
	if k.fileSize == 0 { // each block is checked as it is exported
		return nil
	}
	file, err := os.Open(s.path(k.Name))
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	return snapshot.Check(ctx, file, info.Size())
}

// exportLife is how long the plan of a saved file is kept for the next part.
const exportLife = time.Minute

// Export returns a part of a snapshot as one file, which needs no segment. It is short at that file's end.
func (s *Store) Export(ctx context.Context, k *Kept, at snapshot.Block) ([]byte, error) {
	if k.fileSize > 0 || at.Offset < 0 {
		return s.Read(k.Name, at)
	}
	read := func(extents ...segment.Extent) ([][]byte, error) { return s.config.Segments.Read(ctx, extents...) }
	s.NoteRead(k)
	plan := k.export.Load()
	if plan == nil || at.Offset == 0 {
		manifest := k.Manifest
		manifest.Checkpoints = k.Checkpoints.Clone()
		manifest.Moments = make([]snapshot.Moment, len(k.Moments))
		for i := range k.Moments {
			manifest.Moments[i] = *s.Moment(k, i)
			for j, m := range manifest.Moments[i].Members {
				was := k.Moments[i].Members[j]
				mayReturn := m.Gap != was.Gap && m.Gap == api.GapUnreachable || !m.Whole.Exists() && errors.Is(s.problemOf(was.Whole), segment.ErrUnreachable)
				if mayReturn || m.Gap != was.Gap && m.Process.Incarnation == k.Moments[i].Incarnation {
					return nil, fmt.Errorf("%s: %s", m.Process.Name, m.Lacks)
				}
			}
		}
		text, err := s.Read(k.Name, k.Sources)
		if err == nil {
			plan, err = snapshot.NewExport(manifest, text, read)
		}
		if err != nil {
			return nil, fmt.Errorf("the snapshot cannot be read: %w", err)
		}
		k.export.Store(plan)
		time.AfterFunc(exportLife, func() { k.export.CompareAndSwap(plan, nil) })
	}
	data, err := plan.Read(at, read)
	if err != nil {
		return nil, fmt.Errorf("a part of the snapshot cannot be read: %w", err)
	}
	return data, nil
}
