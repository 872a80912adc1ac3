package replica

import (
	"context"
	"log/slog"
	"slices"

	"github.com/hashicorp/raft"

	"lull.example/lull/internal/base/store"
)

// The gate makes each start wait for every member, so with one machine destroyed neither other could restart.
// The leader therefore removes a third voter that stays silent. Two need both to commit, as they did beside a dead third.
//
// That member is then absent: it is still shown and polled, and is added again when it answers, unless another has taken its place.

// absenceLimit outlasts a restart. A member that is only cut off for longer cannot help until a leader has added it again.
const absenceLimit = 20 * electionTimeout

var absences = store.Table[string]("absent-member")

const absentKey = "address"

// absent returns the address of the absent member, if there is one. It stays so named until it votes again.
func (m *Member) absent() (address string) {
	_ = m.View(func(tx *store.Tx) { address = absences.At(tx, absentKey) }) // the disk reports its own trouble
	return address
}

// expected returns the addresses of the members, and of the absent one.
func (m *Member) expected() []string {
	all, absent := m.Addresses(), m.absent()
	if absent != "" && len(all) < MaxMembers && !slices.Contains(all, absent) {
		all = append(all, absent)
	}
	return all
}

// hears reports whether another member answers this one.
func (m *Member) hears(ctx context.Context, address string) (bool, error) {
	_, answered := m.poll(ctx, []string{address})[address]
	return answered, nil
}

// excuse makes a voter absent, unless the third may still hear it: those two could elect a leader if this one were lost.
func (t *Term) excuse(address string) error {
	ctx, cancel := context.WithTimeout(t.Ctx, 4*electionTimeout)
	defer cancel()
	for _, third := range t.member.Addresses() {
		if third == address || third == t.member.config.Address {
			continue
		}
		if heard, err := askHears.Call(ctx, t.member.client(third), address); heard || err != nil {
			return err
		}
	}
	slog.Warn("a coordinator stays silent, so the others no longer wait for it when they start", "address", address)
	t.changing.Lock()
	defer t.changing.Unlock()
	if t.member.Voters() < MaxMembers { // one has just been forgotten
		return nil
	}
	err := absences.Save(t.DB, absentKey, address)
	if err != nil {
		return err
	}
	return t.await(func() error { return t.raft.RemoveServer(raft.ServerID(address), 0, 0).Error() })
}

// endAbsence does nothing unless that member is the absent one.
func (t *Term) endAbsence(address string) error {
	if address == "" || t.member.absent() != address {
		return nil
	}
	return t.DB.Update(func(tx *store.Tx) { absences.Delete(tx, absentKey) })
}
