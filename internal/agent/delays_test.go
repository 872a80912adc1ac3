package agent

import (
	"testing"

	"lull.example/lull/internal/token"
)

func TestCallsFromAnotherProcessShareNoDelay(t *testing.T) {
	of := func(caller, above token.Incarnation) kin {
		return kinOf("store", token.Chain{Token: token.Token{Caller: token.Link{Incarnation: caller}, Above: token.Link{Incarnation: above}}})
	}
	if of(1, 0) == of(2, 0) || of(3, 1) == of(3, 2) {
		t.Error("two callers' calls share a sum")
	}
	if of(3, 1) != of(4, 1) || of(3, 1) != of(1, 0) {
		t.Error("one caller's calls through different relays do not")
	}
}
