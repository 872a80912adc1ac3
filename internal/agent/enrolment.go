package agent

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/base/statefile"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/ticket"
)

const enrolmentKey = "enrolment"

var enrolments = store.Table[enrolment]("enrolment")

// An enrolment is what the coordinator made of this host. With it, a restarted
// agent rejoins the clock protocol at once.
type enrolment struct {
	Coordinator rpc.Fingerprint `json:"coordinator"`
	ID          int             `json:"id"`
	Name        string          `json:"name"`
	Key         [32]byte        `json:"key"`
	Port        uint16          `json:"port"`
}

// loadTicket returns the ticket that was given, or else the one that last worked.
func loadTicket(config Config) (ticket.Ticket, error) {
	if config.Join != "" {
		return ticket.Parse(config.Join)
	}
	text, err := os.ReadFile(config.Home.HostTicket())
	if errors.Is(err, fs.ErrNotExist) {
		return ticket.Ticket{}, fmt.Errorf("%s has not joined a fleet; add --join with a ticket from `lull invite --host`", config.Home)
	}
	if err != nil {
		return ticket.Ticket{}, err
	}
	return ticket.Parse(string(text))
}

// enrol stores a changed enrolment, and the ticket that earned it.
func (a *agent) enrol(old, next enrolment) error {
	if stored, _ := loadTicket(Config{Home: a.config.Home}); stored != a.ticket {
		if err := statefile.Write(a.config.Home.HostTicket(), []byte(a.ticket.String()+"\n")); err != nil {
			return err
		}
	}
	if old == next {
		return nil
	}
	return enrolments.Save(a.db, enrolmentKey, next)
}

// takeKey changes the clock's key, unless the new one is zero.
func (a *agent) takeKey(key [32]byte) error {
	enrolled, host := enrolment{}, a.clock.Load()
	if key == enrolled.Key || host == nil {
		return nil
	}
	host.SetKey(key)
	enrolled, err := enrolments.Load(a.db, enrolmentKey)
	if err != nil || enrolled.Key == key {
		return err
	}
	enrolled.Key = key
	return enrolments.Save(a.db, enrolmentKey, enrolled)
}
