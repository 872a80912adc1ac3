package sharing

import (
	"errors"
	"os"
	"slices"
	"strings"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/home"
)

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
