package replica

import (
	"context"
	"fmt"

	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/store"
)

// An era may be begun beside a fleet that still works, as on a machine that is cut off. The hosts tell that from a real loss: nothing
// is given up for an era before a host or a second coordinator has joined it, nor by a leader that has as many hosts as a lone rival.

// unproven marks a state whose era no host has joined.
var unproven = store.Table[bool]("era-unproven")

// A claim is what a working leader tells a member of a later era.
type claim struct {
	Leader string `json:"leader"`
	Era    int64  `json:"era"`
	Hosts  int    `json:"hosts"`
}

func (m *Member) hosts() int {
	if m.config.Hosts == nil {
		return 0
	}
	return m.config.Hosts()
}

func (m *Member) isProven() bool {
	isMarked, err := unproven.Load(m.state.file(), eraKey)
	return err == nil && m.state.position().Index > 0 && (!isMarked || m.Voters() > 1)
}

// proveEra removes the mark once a host has joined.
func (t *Term) proveEra() {
	for ; t.Ctx.Err() == nil; notify.Sleep(t.Ctx, pollPeriod) {
		if isMarked, _ := unproven.Load(t.DB, eraKey); !isMarked { // the disk reports its own trouble
			return
		}
		if t.member.hosts() > 0 {
			_ = t.DB.Update(func(tx *store.Tx) { unproven.Delete(tx, eraKey) }) // or else it tries again
		}
	}
}

// meetLaterEra decides whether this member gives way to one that has answered its poll. A follower leaves that to its leader.
func (m *Member) meetLaterEra(ctx context.Context, address string, a answer) {
	givesWay := m.Leader() == "" && (a.Proven || m.state.position().Index == 0)
	if t := m.term.Load(); t != nil && t.raft != nil {
		yielded, err := contest.Call(ctx, m.client(address), claim{m.config.Address, m.era, m.hosts()})
		givesWay = a.Proven && err == nil && !yielded
	} else if m.IsAlone() { // see awaitOriginal
		givesWay = t == nil && a.Proven
	}
	if givesWay {
		m.giveWay(a.Era, address)
	}
}

func (m *Member) answerContest(_ context.Context, c claim) (yields bool, _ error) {
	isEmpty, isProven := m.state.position().Index == 0, m.isProven()
	switch {
	case c.Era >= m.era || isProven && (m.Voters() > 1 || c.Hosts < max(1, m.hosts())):
		return false, nil
	case isEmpty || !isProven && len(m.config.Seeds) > 0:
		m.giveWay(c.Era, c.Leader)
	default:
		m.stop(fmt.Errorf("this coordinator has gone on alone or from a backup, but the one at %s still leads this fleet; "+
			"start this one with an empty home and --join, or first stop the others", c.Leader))
	}
	return true, nil
}
