package budget

import (
	"errors"
	"math"
	"strings"
	"testing"
)

func TestARefusalIsFinal(t *testing.T) {
	b := New(10, 10)
	if !b.Work(10) || !b.Hold(4) || b.Spent() {
		t.Fatal("it refused what it had")
	}
	if b.Hold(math.MaxUint64) || b.Hold(1) || b.Work(0) || !b.Spent() {
		t.Error("it gave more than it had, or went on after that")
	}
}

func TestReadsEnd(t *testing.T) {
	b := New(3*ReadSteps, 0)
	memory := b.Reader(strings.NewReader("a"))
	for i, want := range []error{nil, nil, nil, ErrSpent} {
		if _, err := memory.ReadAt(make([]byte, 1), 0); !errors.Is(err, want) {
			t.Errorf("read %d gives %v", i, err)
		}
	}
}
