package replica

import (
	"cmp"
	"context"
	"encoding/json"
	"log/slog"
	"net/http"
	"time"

	"github.com/hashicorp/raft"

	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/base/statefile"
	"lull.example/lull/internal/base/store"
)

// Each restore, and each start of a survivor by itself, begins an era. Terms and indexes mean nothing from one era to another,
// so every call between members names the caller's. A member that hears of a later era sets its state aside and joins anew,
// unless that era was begun by mistake: see contest.go.

// eras has the era of a state, or of a log. The first is 0.
var eras = store.Table[int64]("era")

// storedSeeds has, in a log, the addresses at which a member that has set its state aside finds the others.
var storedSeeds = store.Table[[]string]("seeds")

const eraKey, seedsKey = "era", "addresses"

// Detach makes a copy of a member's state, such as a backup, that of a lone member in a new era, which is later than the given one.
func Detach(tx *store.Tx, after int64) {
	dropMembers(tx)
	foundedAsThree.Drop(tx)
	BeginEra(tx, after)
}

// BeginEra is Detach for a state that names no other member.
func BeginEra(tx *store.Tx, after int64) {
	eras.Put(tx, eraKey, max(after+1, Era(tx)+1, time.Now().UnixMilli()))
	unproven.Put(tx, eraKey, true)
}

// Era returns a state's.
func Era(tx *store.Tx) int64 { return eras.At(tx, eraKey) }

// NamesOthers reports whether a state is that of one of several members.
func NamesOthers(tx *store.Tx) bool { return len(positions.At(tx, positionKey).Members.Servers) > 1 }

// dropMembers also says that any log beside the state is spent.
func dropMembers(tx *store.Tx) {
	at := positions.At(tx, positionKey)
	at.Members = raft.Configuration{}
	absences.Delete(tx, absentKey)
	positions.Put(tx, positionKey, at)
}

// An envelope goes with each call between members, as its session.
type envelope struct {
	Era int64  `json:"era"`
	To  string `json:"to"`
}

func (m *Member) dial(address string) *rpc.Client {
	text, _ := json.Marshal(envelope{m.era, address}) // it always encodes
	return m.config.Dial(address).InSession(string(text))
}

func envelopeOf(r *http.Request) (e envelope) {
	_, session := rpc.Credentials(r)
	_ = json.Unmarshal([]byte(session), &e) // guardRaft refuses a call with none
	return e
}

var errOtherEra = rpc.Errorf(rpc.Unavailable, "one of the two coordinators has a disk from before the fleet was restored")

// guardEra admits a member of this era.
func (m *Member) guardEra(r *http.Request) (context.Context, error) {
	ctx, err := m.Guard(r)
	if err == nil && envelopeOf(r).Era != m.era {
		return nil, errOtherEra
	}
	return ctx, err
}

// guardRaft also refuses a call for another member, or else one that two addresses reach would count twice.
func (m *Member) guardRaft(r *http.Request) (context.Context, error) {
	ctx, err := m.guardEra(r)
	if to := envelopeOf(r).To; err == nil && to != m.config.Address {
		return nil, rpc.Errorf(rpc.Unavailable, "this coordinator is %s, and not %s", m.config.Address, to)
	}
	return ctx, err
}

// A supersession stops a member whose state has gone its own way, and whose indexes say nothing about the others' log.
type supersession struct {
	era int64
	by  []string // where the others are, if that is known
}

func (supersession) Error() string {
	return "this coordinator's disk is from before the fleet was restored, or before its present coordinators joined"
}

func (m *Member) giveWay(era int64, to ...string) { m.stop(supersession{era, to}) }

// setStateAside leaves the member with an empty state and an empty log. The log comes first, so that no later start takes
// the empty state for a new fleet's. A start that finds the log of a later era than the state finishes the job.
func (m *Member) setStateAside(why supersession) error {
	log, err := store.Open(m.config.LogPath, store.Migration{})
	if err != nil {
		return err
	}
	defer log.Close()
	err = log.Update(func(tx *store.Tx) {
		dropEntries(tx)
		votes.Drop(tx) // the gate makes up for them
		eras.Put(tx, eraKey, why.era)
		storedSeeds.Put(tx, seedsKey, union(why.by, storedSeeds.At(tx, seedsKey), addresses(m.state.position().Members)))
	})
	if path := m.state.file().Path(); err == nil && m.state.position().Index > 0 {
		aside := path + ".superseded-" + time.Now().UTC().Format("20060102T150405.000000")
		slog.Error("setting the state aside, and taking the other coordinators'", "why", why, "kept", aside)
		err = statefile.Rename(path, aside)
	}
	return cmp.Or(err, ErrReopen)
}
