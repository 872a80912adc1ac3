package counts

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"

	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/hitlog"
	"lull.example/lull/internal/hostapi"
)

// A lone coordinator with a full disk numbers hits in its memory. Each takes a place under --times, so their host
// names them in its next session. They are kept in the run folder, in case the agent restarts too,
// and on the host's disk, in case it reboots. That disk may be the full one.

func (c *count) unstoredFile() string {
	return c.table.config.Dir.Path(fmt.Sprintf("unstored-%x", c.Key))
}

// loadUnstored takes up the last agent's.
func (c *count) loadUnstored() {
	if err := members.ReadJSON(c.unstoredFile(), &c.unstored); err != nil && !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("cannot read the hits that the coordinator has yet to store", "error", err)
	}
}

// recallUnstored returns those that a new session names. After a reboot only the disk has them.
func (c *count) recallUnstored() []hostapi.HitRecord {
	if len(c.unstored) == 0 {
		c.unstored = c.table.config.Outbox.Unstored(c.Key)
	}
	return c.unstored
}

// noteUnstored keeps the hits that the coordinator has only in its memory, until it has stored a write.
func (c *count) noteUnstored(request hostapi.CountRequest, reply hostapi.CountReply) {
	had := len(c.unstored)
	if !reply.Unstored && !reply.Stalled && had > 0 {
		c.unstored = nil
		c.removeUnstored()
	}
	for _, p := range request.Passes {
		if said := reply.Rulings[p.Record.ID]; said.Met && reply.Unstored && c.spec.Load().Times > 0 {
			c.unstored = append(c.unstored, hostapi.HitRecord{Hit: p.Record.Hit, Judgement: hitlog.Judgement{Verdict: hitlog.Met, Pass: int(said.Number)}})
			c.unstored[len(c.unstored)-1].Message = ""
		}
	}
	if len(c.unstored) <= had {
		return
	}
	if err := members.WriteJSON(c.unstoredFile(), c.unstored); err != nil {
		slog.Warn("cannot save the hits that the coordinator has yet to store", "error", err)
	}
	c.table.config.Outbox.AddUnstored(c.Key, c.unstored[had:])
}

func (c *count) removeUnstored() {
	c.table.config.Outbox.DropUnstored(c.Key)
	_ = os.Remove(c.unstoredFile()) // there is seldom one, and the coordinator ignores hits that it has
}
