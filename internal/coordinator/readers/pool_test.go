package readers

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"lull.example/lull/internal/base/rpc"
)

func TestACallOutwaitsTheReplacementOfAHungChild(t *testing.T) {
	const toBeKilled, toStart = 2500 * time.Millisecond, 2 * time.Second
	for keepsChild, want := range map[bool]error{true: context.DeadlineExceeded, false: ErrNoReader} {
		synctest.Test(t, func(t *testing.T) {
			p := New(t.Context(), nil, nil)
			if keepsChild {
				ended, end := context.WithCancel(t.Context())
				end() // so that it starts none
				p.KeepChild(ended, "", nil)
			}
			ctx, cancel := context.WithTimeout(t.Context(), toBeKilled+toStart)
			defer cancel()
			var method rpc.Method[struct{}, struct{}]
			if _, err := Call(ctx, p, "", method, struct{}{}); !errors.Is(err, want) {
				t.Errorf("with a child: %v, the call gave %v", keepsChild, err)
			}
			if _, err := Call(t.Context(), p, "", method, struct{}{}); !errors.Is(err, ErrNoReader) {
				t.Errorf("with a child: %v, a patient call gave %v", keepsChild, err)
			}
		})
	}
}

func TestAReaderOnAnotherMachinesLoopbackIsNotUsed(t *testing.T) {
	const remote = "192.0.2.1:1"
	if !isElsewhere("127.0.0.1:2", remote) || isElsewhere("127.0.0.1:2", "127.0.0.1:1") || isElsewhere("192.0.2.1:2", remote) {
		t.Error("it is told from the others wrongly")
	}
}
