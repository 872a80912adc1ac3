package churn

import (
	"testing"

	"lull.example/lull/internal/api"
)

// Nothing writes to the replicated log here, as when a command first waits for a binary to be stored.
func TestAnIdleLeaderWhoseDiskHangsIsReplaced(t *testing.T) {
	s := newTriple(t)
	stalled := s.awaitReady()
	s.admin.Do("audit") // it waits for all that has been posted
	s.stallDisk(stalled)
	s.until("led by another", func(status api.Status) bool { return s.coordinators[status.Address] != stalled })
}
