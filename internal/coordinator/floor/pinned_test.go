package floor

import "testing"

// This seed, which is beyond the usual ones, ends with a record and three hits in the queue.
func TestATranscriptThatEndsWithALongQueueKeepsThePromises(t *testing.T) {
	if transcript, err := play(randomCommands(2305)); err != nil {
		t.Errorf("%v:\n%s", err, transcript)
	}
}
