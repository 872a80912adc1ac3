package lend

import (
	"sync"
	"time"

	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/snapshot/dump"
)

// earlyLife is how long an early copy waits to be asked for.
const earlyLife = time.Second

// An earlyKey says which copy a record will ask for: that of a moment, less the pages that are as in a base.
type earlyKey struct {
	at   hostapi.Moment
	base *dump.Copy
}

// CopyEarly begins the copy for a record's step that has just ended, which saves the fleet a round trip. The member must be frozen.
func (a *Copies) CopyEarly(m *members.Member, at hostapi.Start, record string) {
	moment, isFrozen := m.Local.Moment()
	last := a.baseOf(baseKey{record, m.Incarnation})
	if !isFrozen || last == nil || last.moment == moment || last.Lacks != "" {
		return
	}
	key := earlyKey{hostapi.Moment{Incarnation: m.Incarnation, Number: moment}, last.Copy}
	request := hostapi.DumpRequest{Start: at, Record: record}
	get := sync.OnceValue(func() *heldCopy {
		c, err := during(a.Members, key.at, func(m *members.Member) (*heldCopy, error) { return a.copyFrozen(m, request, key.base) })
		if c != nil && (err != nil || c.Lacks != "") { // the coordinator's own request may do better
			c.close()
			return nil
		}
		return c
	})
	a.early.Store(key, get)
	go get()
	time.AfterFunc(earlyLife, func() {
		if c := a.takeEarly(key); c != nil {
			c.close()
		}
	})
}

// takeEarly returns nil if there is no such copy.
func (a *Copies) takeEarly(key earlyKey) *heldCopy {
	get, found := a.early.LoadAndDelete(key)
	if !found {
		return nil
	}
	return get.(func() *heldCopy)()
}
