package members

import (
	"errors"

	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/target"
)

// Read answers a call about a member that can be read.
func Read[Reply any](t *Table, incarnation uint64, read func(*Member) (Reply, error)) (reply Reply, err error) {
	m := t.Find(func(m *Member) bool { return m.Incarnation == incarnation })
	if m == nil {
		return reply, rpc.Errorf(rpc.NotFound, "the process has exited")
	}
	if m.Local == nil {
		return reply, rpc.Errorf(rpc.Failed, "%s: %s", m.Name, m.Note)
	}
	reply, err = read(m)
	if errors.Is(err, target.ErrExited) || err != nil && !m.ID.Alive() {
		err = rpc.Errorf(rpc.NotFound, "process %s has exited", m.Name)
	}
	return reply, err
}
