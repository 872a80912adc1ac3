package client

import (
	"fmt"
	"time"

	"lull.example/lull/internal/api"
)

// FaultPeriod is how often a prompt or an editor that has set a condition asks about it.
const FaultPeriod = 2 * time.Second

// FaultNews remembers the reasons for which a user has heard that a condition failed.
type FaultNews map[string]bool

// Take returns those of a breakpoint's faults that are news.
func (told FaultNews) Take(b api.Breakpoint) (news []api.Fault) {
	for _, fault := range b.Faults {
		if key := fmt.Sprint(b.ID, " ", fault.Reason); !told[key] {
			told[key], news = true, append(news, fault)
		}
	}
	return news
}
