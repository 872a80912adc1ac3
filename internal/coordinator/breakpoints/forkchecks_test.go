package breakpoints

import (
	"context"
	"slices"
	"testing"
	"time"

	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/coordinator/hosts"
	"lull.example/lull/internal/hostapi"
)

func TestAHostThatDoesNotAnswerIsNotThereforeFitToFork(t *testing.T) {
	ended, end := context.WithCancel(t.Context())
	end()
	host := &hosts.Link{Ctx: ended, Client: rpc.NewClient("127.0.0.1:0", rpc.Fingerprint{}, "")}
	known := []hostapi.Forkable{{Group: "large", Problem: "it is too large"}}
	checks := forkChecks{byHost: map[*hosts.Link]*forkCheck{host: {members: known}}}
	if got := checks.of(t.Context(), []*hosts.Link{host}, time.Second, true); !slices.Equal(got, known) {
		t.Errorf("its members are now %v", got)
	}
}
