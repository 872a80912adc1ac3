package replica

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"

	"lull.example/lull/internal/base/store"
)

// If all members run on old disks, they use the lost terms and indexes again, for other entries. Raft would take a newer disk that
// then returns for a part of the same log, and mix the two. But marks are never used again, and a state has only committed entries.
// So two states have different histories if each lacks the other's last commit. The member that is at the gate then stays there.

// lastMark names a state's last commit.
func lastMark(tx *store.Tx) Mark {
	term := lastTerm.At(tx, "id")
	count, _ := commitCounts.Get(tx, term)
	return Mark{term, count}
}

// hasCommit reports whether this member's state includes a commit.
func (m *Member) hasCommit(_ context.Context, mark Mark) (bool, error) {
	return store.Read(m.state.file(), func(tx *store.Tx) bool { return Has(tx, mark) })
}

// compareHistories notes which answers are of another history than this member's state, which must not be changing.
// It removes the answers that it cannot check.
func (m *Member) compareHistories(answers map[string]answer) error {
	own, err := store.Read(m.state.file(), lastMark)
	if err != nil || own == (Mark{}) {
		return err
	}
	ctx, cancel := context.WithTimeout(m.ctx, 2*electionTimeout)
	defer cancel()
	for address, a := range answers {
		agrees, err := m.hasCommit(ctx, a.Mark)
		if err != nil {
			return err
		}
		if !agrees {
			agrees, err = askHasCommit.Call(ctx, m.client(address), own)
		}
		if err != nil {
			delete(answers, address)
		} else if agrees {
			m.diverged.Delete(address)
		} else if _, wasKnown := m.diverged.Swap(address, true); !wasKnown {
			slog.Error("this coordinator stays out: " + m.divergence())
		}
	}
	return nil
}

// divergence says whose last answers were of another history. It is empty if none were.
func (m *Member) divergence() string {
	var others []string
	for address := range m.diverged.Range {
		others = append(others, address.(string))
	}
	if len(others) == 0 {
		return ""
	}
	slices.Sort(others)
	return fmt.Sprintf("its disk has another history than that of %s, as after a run on old disks; "+
		"give every coordinator its newest disk, or empty the homes whose history you give up and restart them", strings.Join(others, " and "))
}
