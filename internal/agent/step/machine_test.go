package step

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"lull.example/lull/internal/agent/pause"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/transcript"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/inject/trap"
)

// A stage runs a Machine whose legs count from 1, all in one process.
type stage struct {
	*Machine
	now     time.Time
	legs    LegID
	leases  pause.Lease
	refusal error
	said    []string
}

func (s *stage) say(format string, args ...any) {
	s.said = append(s.said, fmt.Sprintf(format, args...))
}

type stagePauses struct{ *stage }

func (p stagePauses) Lease(int, time.Time) (pause.Lease, error) {
	if p.refusal != nil {
		return 0, p.refusal
	}
	p.leases++
	p.say("lease %d", p.leases)
	return p.leases, nil
}

func (p stagePauses) Return(id pause.Lease) {
	if id != 0 {
		p.say("return %d", id)
	}
}

func (p stagePauses) RunAlone(int) bool { return p.refusal == nil }
func (p stagePauses) Refreeze(int)      { p.say("refreeze") }

func (p stagePauses) Extend(pause.Thread, time.Duration, time.Time) error { return nil }

func (p stagePauses) Stop(pause.Thread, time.Duration, time.Time) error {
	if p.refusal == nil {
		p.say("stop the fleet")
	}
	return p.refusal
}

var plans = map[string]hostapi.LegPlan{
	"going": {}, "shared": {Review: true}, "early": {Progress: hostapi.Early}, "arrived": {Progress: hostapi.Arrived},
	"leaving": {Progress: hostapi.Leaving}, "staying": {Progress: hostapi.Leaving, Places: make([]trap.Place, 1)},
}

// do runs one command. Its first number is a step or a leg, and its second a thread.
func (s *stage) do(command string) string {
	s.said = nil
	words := append(strings.Fields(command), "", "")
	n, _ := strconv.ParseUint(words[1], 10, 32)
	id, err := LegID(n), error(nil)
	var beside []uint64
	if words[2] == "beside" {
		beside = append(beside, must.Get(strconv.ParseUint(words[3], 10, 32)))
	}
	switch words[0] {
	case "open":
		err = s.Open(n, s.now, beside...)
	case "leg":
		_, err = s.AddLeg(n, 1, true, words[2] == "shared", s.now)
	case "alone":
		s.RunAlone(id, s.now)
	case "thawed":
		s.Thawed(id, s.now)
	case "trap":
		if !s.Trapped(id, 1, pause.Thread{Hit: must.Get(strconv.ParseUint(words[2], 10, 64))}, s.now) {
			s.say("unknown")
		}
	case "planned":
		s.Planned(id, plans[words[2]], nil, s.now)
	case "unplanned":
		s.Planned(id, hostapi.LegPlan{}, errors.New("no answer"), s.now)
	case "left":
		s.Left(id, words[2] == "on", s.now)
	case "exited":
		s.Exited(id, errors.New("it exited"))
	case "run":
		s.FleetWillRun(n, s.now)
	case "stopped":
		s.FleetStopped()
	case "end":
		s.End(n, beside...)
	case "session":
		s.SessionEnded()
	case "refuse":
		s.refusal = errors.New("stops were off")
	case "after":
		s.now = s.now.Add(must.Get(time.ParseDuration(words[1])))
		if due := s.Due(); !due.IsZero() && !s.now.Before(due) {
			s.Tick(s.now)
		}
	default:
		panic(command)
	}
	if err != nil {
		s.say("refused: %v", err)
	}
	s.describe()
	return strings.Join(s.said, " | ")
}

func (s *stage) describe() {
	for _, effect := range s.Effects() {
		switch e := effect.(type) {
		case Plan:
			s.say("%s", strings.Replace(fmt.Sprint("plan ", e.Thread.Hit), "plan 0", "review", 1))
		case Release:
			s.say("release %d", e.Hit)
		case AwaitThaw:
			s.say("await the thaw")
		case RanAlone:
			s.say("%s", map[bool]string{true: "the step has ended", false: "it needs the fleet"}[e.Ended])
		case Leave:
			s.say("leave")
		case Arrive:
			s.say("arrive %d under lease %d", e.Thread.Hit, e.Lease)
		case Fail:
			s.say("fail: %v", e.Why)
		case Closed:
			s.say("close %d", e.Leg)
		case Ended:
			s.say("end %d", e.Step)
		}
	}
	if s.FleetRuns() {
		s.say("others capture")
	}
}

func TestTranscripts(t *testing.T) {
	transcript.Check(t, func() func(string) string {
		s := &stage{now: time.Unix(1, 0)}
		s.Machine = NewMachine(stagePauses{s}, func() LegID {
			s.legs++
			return s.legs
		})
		return s.do
	})
}
