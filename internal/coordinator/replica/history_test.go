package replica

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lull.example/lull/internal/base/must"
)

// A leader on an old disk stores its refusal as a change. No host takes part here, so the test makes that change.
func TestNewestDisksCanBePutBackOneAtATime(t *testing.T) {
	g := newGroup(t, 3, 0)
	stopAndCopy := func() (dirs []string) {
		for _, n := range g.nodes {
			n.stop()
		}
		for _, n := range g.nodes {
			dirs = append(dirs, t.TempDir())
			must.Succeed(t, os.CopyFS(dirs[len(dirs)-1], os.DirFS(n.dir)))
		}
		return dirs
	}
	old := stopAndCopy()
	for _, n := range g.nodes {
		n.start()
	}
	g.confirm("newest")
	g.expectEverywhere("newest")
	newest := stopAndCopy()
	for i, n := range g.nodes {
		n.dir = old[i]
		n.start()
	}
	g.confirm("refusal")
	g.expectEverywhere("refusal")
	for i, n := range g.nodes {
		n.stop()
		n.dir = newest[i]
		before := must.Get(os.ReadFile(filepath.Join(n.dir, "state")))
		n.start()
		if i == len(g.nodes)-1 {
			break
		}
		g.until("it stays out", func() bool {
			m := n.member.Load()
			if m != nil && m.raft.Load() != nil {
				t.Fatal("it has joined members of another history")
			}
			return m != nil && strings.Contains(m.Problem(), "another history")
		})
		if i == 0 {
			g.confirm("second refusal")
		}
		if !bytes.Equal(before, must.Get(os.ReadFile(filepath.Join(n.dir, "state")))) {
			t.Error("its disk has changed")
		}
	}
	g.awaitReady(3)
	g.confirm("afterwards")
	g.expectEverywhere("newest", "afterwards")
	for _, n := range g.nodes {
		if n.has("refusal") || n.has("second refusal") {
			t.Errorf("%s has a change that only the old disks had", n.address)
		}
	}
}
