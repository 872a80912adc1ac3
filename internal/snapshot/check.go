package snapshot

import (
	"context"
	"io"

	"lull.example/lull/internal/image"
)

// Check reads every block that a reading of a file could need, and fails with ErrDamaged unless all are as they were written.
func Check(ctx context.Context, file io.ReaderAt, size int64) error {
	m, err := ReadManifest(file, size)
	if err != nil {
		return err
	}
	f, checked := File{ReaderAt: file, Cache: new(Cache)}, map[image.Chunk]bool{}
	for member := range m.AllMembers() {
		if err := f.checkImage(ctx, member.Image(), checked); err != nil {
			return err
		}
	}
	_, _, err = f.Source(m.Sources, "", "")
	return err
}

func (f File) checkImage(ctx context.Context, at image.Chunk, checked map[image.Chunk]bool) error {
	if at.Size == 0 || checked[at] {
		return nil
	}
	checked[at] = true
	m, err := f.image(at)
	if err != nil {
		return err
	}
	for _, chunk := range m.Memory.Chunks {
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if _, err := f.chunk(chunk); err != nil {
			return err
		}
	}
	return f.checkImage(ctx, m.Memory.Base, checked)
}
