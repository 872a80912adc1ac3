package snapshots

import (
	"context"
	"os"

	"lull.example/lull/internal/snapshot"
)

// Check reads all of a finished snapshot's file, and fails if that is damaged.
func (s *Store) Check(ctx context.Context, k *Kept) error {
	file, err := os.Open(s.path(k))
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
