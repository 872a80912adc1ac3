package replica

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/hashicorp/raft"

	"lull.example/lull/internal/base/statefile"
	"lull.example/lull/internal/base/store"
)

// snapshots presents the state file as Raft's only snapshot, which is always up to date: a raft.SnapshotStore.
type snapshots struct{ *Member }

const snapshotID = "state"

// inPlace is a snapshot that needs no writing.
type inPlace struct{}

func (inPlace) Persist(raft.SnapshotSink) error { return nil }
func (inPlace) Release()                        {}

func (p position) meta(size int64) *raft.SnapshotMeta {
	return &raft.SnapshotMeta{
		Version: raft.SnapshotVersionMax, ID: snapshotID, Size: size,
		Index: p.Index, Term: p.Term, Configuration: p.Members, ConfigurationIndex: p.MembersIndex,
	}
}

func (s snapshots) List() ([]*raft.SnapshotMeta, error) {
	at := s.state.position()
	if at.Index == 0 {
		return nil, nil
	}
	return []*raft.SnapshotMeta{at.meta(0)}, nil
}

func (s snapshots) Open(string) (*raft.SnapshotMeta, io.ReadCloser, error) {
	reader, writer := io.Pipe()
	opened, failed := make(chan *raft.SnapshotMeta), make(chan error, 1)
	go func() {
		failed <- s.state.file().Export(func(tx *store.Tx, size int64, bytes io.WriterTo) {
			opened <- positions.At(tx, positionKey).meta(size)
			_, err := bytes.WriteTo(writer)
			_ = writer.CloseWithError(err) // it is always nil
		})
	}()
	select {
	case meta := <-opened:
		return meta, reader, nil
	case err := <-failed:
		return nil, nil, err
	}
}

func (s snapshots) Create(raft.SnapshotVersion, uint64, uint64, raft.Configuration, uint64, raft.Transport) (raft.SnapshotSink, error) {
	return &sink{member: s.Member}, nil
}

// A sink takes a copy of the leader's file. Raft also makes one for each snapshot of its own, which stays empty.
type sink struct {
	member *Member
	draft  *statefile.Draft
}

func (*sink) ID() string { return snapshotID }

func (s *sink) Write(data []byte) (n int, err error) {
	if s.draft == nil {
		s.draft, err = statefile.Begin(filepath.Dir(s.member.state.file().Path()))
		if err != nil {
			return 0, err
		}
	}
	return s.draft.Write(data)
}

func (s *sink) Cancel() error {
	if s.draft == nil {
		return nil
	}
	return s.draft.Close()
}

func (s *sink) Close() error {
	if s.draft == nil {
		return nil
	}
	defer s.draft.Close()
	arrived := s.member.state.file().Path() + ".new"
	_ = os.Remove(arrived) // left by an attempt that was killed
	defer os.Remove(arrived)
	err := s.draft.Commit(arrived)
	if err == nil {
		err = s.member.install(arrived)
	}
	if err != nil {
		slog.Error("cannot take a copy of the leader's state", "error", err)
	}
	return err
}

// install puts a copy of the leader's file in the place of this member's, unless that is as new.
func (m *Member) install(arrived string) error {
	at, err := positionIn(arrived)
	if err != nil {
		return err
	}
	m.state.writing.Lock()
	defer m.state.writing.Unlock()
	if at.Index <= m.state.position().Index {
		return statefile.Remove(arrived)
	}
	old := m.state.file()
	err = statefile.Rename(arrived, old.Path())
	if err != nil {
		return err
	}
	db, err := store.Open(old.Path(), store.Migration{})
	if err == nil {
		go func() { _ = old.Close() }() // it waits for its readers
		m.state.set(db, at)
		_, err = m.log.Load().follow(at)
	}
	if err != nil {
		m.stop(ErrReopen)
		return err
	}
	slog.Info("took a copy of the leader's state", "index", at.Index)
	return nil
}

func positionIn(path string) (position, error) {
	db, err := store.Open(path, store.Migration{})
	if err != nil {
		return position{}, err
	}
	at, err := positions.Load(db, positionKey)
	if err == nil && at.Index == 0 {
		err = fmt.Errorf("%s: %w", path, store.ErrDamaged)
	}
	return at, errors.Join(err, db.Close())
}
