package token

import (
	"testing"

	"lull.example/lull/internal/token/abi"
)

func TestALaterStepWithTheSameLowByteDoesNotOwnAStoredMessage(t *testing.T) {
	first, later := MarkOf(7), MarkOf(7+stepMarks)
	id := abi.LullMessageBit | abi.LullSteppedNumber(3, uint64(first))
	stored := Token{Caller: new(Process).link(id), Step: uint8(first), Via: ViaQueue}
	if !first.IsIn(stored) || later.IsIn(stored) {
		t.Errorf("the first step owns it: %v, and the later one: %v", first.IsIn(stored), later.IsIn(stored))
	}
}
