package blobs

import (
	"context"
	"errors"
	"os"
	"time"

	"lull.example/lull/internal/base/rpc"
)

// A file that is being read is checked again after recheckPeriod, and a second more for each recheckBytes of it.
const recheckPeriod, recheckBytes = 5 * time.Second, 4 << 20

// A soundCopy is a file that this process has found to match its entry.
type soundCopy struct {
	changed, checked time.Time
	hadHash          bool
}

func (m *Mirror) noteSound(name string, blob Blob) {
	if info, err := os.Stat(m.path(name)); err == nil {
		m.sound.Store(name, soundCopy{info.ModTime(), time.Now(), blob.isStored()})
	}
}

// checkedAt returns when a file was last found sound. That is zero if it never was, or has visibly changed since.
func (m *Mirror) checkedAt(name string, blob Blob) time.Time {
	found, _ := m.sound.Load(name)
	last, _ := found.(soundCopy)
	info, err := os.Stat(m.path(name))
	if err != nil || info.Size() != blob.Size || !info.ModTime().Equal(last.changed) || blob.isStored() && !last.hadHash {
		return time.Time{}
	}
	return last.checked
}

func (s *Store) entry(name string) (blob Blob) {
	s.locked(func() { blob = s.entries[name] })
	return blob
}

// Mend compares a stored file with its hash, and replaces a damaged copy with another coordinator's.
func (s *Store) Mend(ctx context.Context, name string) (staysDamaged bool, err error) {
	blob := s.entry(name)
	if !blob.isStored() {
		return false, nil
	}
	err = s.mirror.fetch(ctx, name, blob)
	if errors.Is(err, errNowhere) {
		return true, nil
	}
	return false, err
}

// Check is Mend for a caller that has no use for a damaged file.
func (s *Store) Check(ctx context.Context, name string) error {
	staysDamaged, err := s.Mend(ctx, name)
	if staysDamaged {
		return rpc.Errorf(rpc.Failed, "%s is damaged, and no coordinator has a sound copy", name)
	}
	return err
}

// NoteReading checks a file in the background now and then, since a disk can damage one with no sign.
func (s *Store) NoteReading(name string) {
	blob := s.entry(name)
	if !blob.isStored() || time.Since(s.mirror.checkedAt(name, blob)) < recheckPeriod+time.Duration(blob.Size/recheckBytes)*time.Second {
		return
	}
	if _, isUnderWay := s.checking.LoadOrStore(name, true); !isUnderWay {
		go func() {
			_ = s.Check(s.ctx, name) // a reading of the damaged part says so
			time.AfterFunc(recheckPeriod, func() { s.checking.Delete(name) })
		}()
	}
}
