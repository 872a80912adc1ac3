package replica

import (
	"errors"
	"log"
	"path/filepath"
	"slices"
	"testing"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/store"
)

func (n *node) checkRoom() error {
	if n.isFull.Load() {
		return errors.New("disk is full")
	}
	return nil
}

func TestTheLeaderNamesEachMemberThatHasNoRoom(t *testing.T) {
	g := newGroup(t, 3, 0)
	leader, term := g.leader()
	others := g.followers()
	others[0].isFull.Store(true)
	leader.isFull.Store(true)
	g.until("only one has room", func() bool {
		roomy := slices.DeleteFunc(term.Coordinators(t.Context()), func(c api.Coordinator) bool { return c.Disk == "disk is full" })
		return slices.Equal(roomy, []api.Coordinator{{Address: others[1].address, Ready: true}})
	})
}

type stalledWriter <-chan struct{}

func (w stalledWriter) Write(text []byte) (int, error) {
	<-w
	return len(text), nil
}

// It changes the process's log, so it runs by itself.
func TestAMemberFallsSilentThoughItsOwnLogStallsToo(t *testing.T) {
	m := must.Get(Open(Config{State: must.Get(store.Open(filepath.Join(t.TempDir(), "state"), store.Migration{}))}))
	defer m.close()
	stall := make(chan struct{})
	defer log.SetOutput(log.Writer())
	defer close(stall)
	log.SetOutput(stalledWriter(stall))
	go func() { _ = m.write(m.state.file(), func(*store.Tx) { <-stall }) }()
	must.Happen(t, "it falls silent", m.isSilent)
}
