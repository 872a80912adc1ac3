package session

import (
	"os"
	"testing"
	"testing/synctest"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/home"
)

func TestTheNextAgentHasTheEnrolmentThatTheDiskRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := home.Home(t.TempDir())
		for id, isFull := range []bool{false, true, true, false, false} {
			db := must.Get(store.Open(h.AgentDB(), store.Migration{}))
			agent := must.Get(openEnrolment(db, h))
			t.Cleanup(func() { _ = os.RemoveAll(string(agent.dir)) })
			if got := agent.get().ID; got != id {
				t.Errorf("an agent begins with id %d, and the last had %d", got, id)
			}
			if isFull {
				must.Succeed(t, db.Close())
			}
			agent.edit(func(e *Enrolment) { e.ID = id + 1 })
			must.Succeed(t, db.Close())
		}
	})
}
