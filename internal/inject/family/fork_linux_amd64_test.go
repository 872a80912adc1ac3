package family

import (
	"testing"
	"time"
)

// An agent's last renewal can come after its last beat, and the fork then needs a moment to end.
func TestAForkEndsBeforeAnExecGivesUpOnTheAgent(t *testing.T) {
	if margin := patientNaps*napNanoseconds - ForkLife; margin < time.Second {
		t.Errorf("it ends only %v sooner", margin)
	}
}
