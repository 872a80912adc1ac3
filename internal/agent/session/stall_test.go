package session

import (
	"fmt"
	"testing"

	"lull.example/lull/internal/base/knownbug"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/hostapi"
)

func TestAStalledDiskHoldsUpNeitherTheEnrolmentNorTheOrders(t *testing.T) {
	config := newConfig(t, fakeHost{})
	enrolment := must.Get(openEnrolment(config.DB, config.Home))
	mended := make(chan struct{})
	config.DB.Post(func(*store.Tx) { <-mended }, func(error) {})
	enrolment.edit(func(e *Enrolment) { e.ID = 7 })
	enrolment.edit(func(e *Enrolment) { e.ID = 8 })
	config.Orders.Set(hostapi.Orders{Fleet: "next"})
	if enrolment.get().ID != 8 || config.Orders.Get().Fleet != "next" {
		t.Error("the changes are not in use")
	}
	close(mended)
	config.DB.Settle()
	if stored := must.Get(enrolments.Load(config.DB, enrolmentKey)); stored.ID != 8 {
		t.Errorf("the disk has %+v", stored)
	}
}

// A host that was forgotten gets a new id, which only a new agent can use.
func TestTheNextAgentHasTheEnrolmentOnWhichTheDiskHasStalled(t *testing.T) {
	config := newConfig(t, fakeHost{})
	enrolment := must.Get(openEnrolment(config.DB, config.Home))
	mended := make(chan struct{})
	defer close(mended)
	config.DB.Post(func(*store.Tx) { <-mended }, func(error) {})
	enrolment.edit(func(e *Enrolment) { e.ID = 7 })
	var showed error
	if id := must.Get(openEnrolment(config.DB, config.Home)).get().ID; id != 7 {
		showed = fmt.Errorf("the next agent would have id %d, and not the host's new one", id)
	}
	knownbug.Expect(t, "stalled-host-cannot-return", showed)
}
