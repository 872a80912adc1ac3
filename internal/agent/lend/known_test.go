package lend

import (
	"errors"
	"testing"

	"lull.example/lull/internal/base/knownbug"
)

// Only the agent ends a fork in time, so none is safe where running out of memory kills the service.
func TestNoServiceDependsOnItsAgentForItsMemory(t *testing.T) {
	pod := fitness{spare: 512 << 20, machineSpare: 64 << 30, growth: leastGrowth, spareTasks: 1000, mayDie: true}
	if _, err := new(forkRoom).reserve(pod, pod.spare/8); err == nil {
		t.Error("a fork may take an eighth of the spare memory")
	}
	var showed error
	if _, err := new(forkRoom).reserve(pod, 24<<20); err == nil {
		showed = errors.New("a fork may take 24 MiB that the service could need")
	}
	knownbug.Expect(t, "fork-gets-service-oom-killed", showed)
}
