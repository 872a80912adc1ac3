package tally

import "testing"

func TestThisMachineCountsRetransmits(t *testing.T) {
	if _, err := readRetransmits(); err != nil {
		t.Error(err)
	}
}
