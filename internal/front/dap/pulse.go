package dap

import (
	"fmt"
	"sync/atomic"
	"time"

	protocol "github.com/google/go-dap"

	"lull.example/lull/internal/front/port"
)

// Behind a tunnel, an editor's connection outlives its machine. So the adapter sends a request
// that the editor does not know while that holds the fleet, and takes the refusal as a sign of life.

const pulsePeriod = time.Second

// answersAnyRequest is the id of the editors that are known to. Others may ignore an unknown request, or fail on it.
const answersAnyRequest = "vscode"

type pulse struct {
	ticks       <-chan time.Time // nil for an editor that is not asked
	unanswered  atomic.Int64
	hasAnswered atomic.Bool
}

// noteAnswer is for the goroutine that reads.
func (p *pulse) noteAnswer() {
	p.unanswered.Store(0)
	p.hasAnswered.Store(true)
}

// takePulse fails if an editor that used to answer has stopped.
func (a *adapter) takePulse() error {
	if isHolding := a.stop != nil && !a.inSnapshot(); !isHolding && a.pulse.hasAnswered.Load() || a.session == nil {
		return nil
	}
	if time.Duration(a.pulse.unanswered.Add(1))*pulsePeriod <= port.LongestSilence {
		a.send(protocol.Request{ProtocolMessage: a.header("request"), Command: "lullPulse"})
	} else if a.pulse.hasAnswered.Load() {
		return fmt.Errorf("the editor has not answered for %v", port.LongestSilence)
	}
	return nil
}
