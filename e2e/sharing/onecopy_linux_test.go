package sharing

import (
	"errors"
	"os"
	"slices"
	"strings"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/knownbug"
	"lull.example/lull/internal/home"
)

func TestANewSnapshotOutlivesTheCoordinatorsDisk(t *testing.T) {
	c := startCounters(t)
	c.Admin.Do("break", "counter", "main.serve", "--snapshot")
	<-c.send(0, "word", "")
	id := awaitHits(c.Admin, 1)[0].ID
	c.Admin.Print("word", "--hit", id)
	rig.Until(t, "it is stored", func() bool { return !awaitHits(c.Admin, 1)[0].Storing })
	c.Coordinator.Crash()
	rig.Check(t, os.RemoveAll(home.Home(c.Coordinator.Home).Snapshots()))
	rig.Check(t, c.Coordinator.Restart())
	c.awaitStatus("the hosts are back", func(s api.Status) bool { return len(s.Processes) == 2 })
	wholeList[api.SnapshotList](c, "snapshots")
	_, err := c.Run(t.Context(), "print", "word", "--hit", id)
	knownbug.Expect(t, "snapshot-has-one-copy", err)
}

func TestHitsOfAHostThatHasJustDiedOutliveTheDatabase(t *testing.T) {
	c := startThree(t)
	c.Admin.Do("break", "counter", "main.serve", "--log", "{word}")
	<-c.send(1, "leaves", "")
	awaitHits(c.Admin, 1)
	rig.Check(t, c.Hosts[1].LoseMemory())
	c.awaitStatus("the host is gone or silent", func(s api.Status) bool {
		return !slices.ContainsFunc(s.Hosts, func(h api.Host) bool { return h.Name == c.Hosts[1].Name && !h.Silent })
	})
	<-c.send(0, "stays", "")
	awaitHits(c.Admin, 2)

	c.Coordinator.Crash()
	rig.Check(t, os.Remove(home.Home(c.Coordinator.Home).CoordinatorDB()))
	rig.Check(t, c.Coordinator.Restart())
	c.awaitProcesses(1)
	_, _ = c.Run(t.Context(), "forget", c.Hosts[1].Name) // it may be off the roster already
	hits := wholeList[api.HitList](c, "hits").Hits
	isListed := func(word string) bool {
		return slices.ContainsFunc(hits, func(hit api.Hit) bool { return strings.Contains(hit.Message, word) })
	}
	if !isListed("stays") {
		t.Fatalf("the hits are %+v", hits)
	}
	var err error
	if !isListed("leaves") {
		err = errors.New("a hit that was listed is gone")
	}
	rig.Check(t, err)
}
