package floor

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/transcript"
	"lull.example/lull/internal/horizon/pacer"
	"lull.example/lull/internal/hostapi"
)

// A stage runs a Machine against a clock that confirms at once, unless it is told to be slow or off.
type stage struct {
	*Machine
	time      time.Time
	clock     pacer.Status
	slow, off bool
	effects   []Effect          // of the last command
	jobOf     map[string]uint64 // the latest, by hit
	hitOf     map[uint64]string
}

func newStage() *stage {
	start := time.UnixMicro(0)
	return &stage{Machine: NewMachine(15*time.Minute, start), time: start, jobOf: map[string]uint64{}, hitOf: map[uint64]string{}}
}

func (s *stage) send(event Event) {
	for _, effect := range s.Step(event, s.time) {
		switch e := effect.(type) {
		case Stop:
			if !s.clock.Paused && !s.off {
				s.clock = pacer.Status{Paused: true, Pause: s.clock.Pause + 1, Confirmed: !s.slow}
			}
			if s.clock.Paused {
				s.send(Stopped{e.For, s.clock.Pause, s.clock.Confirmed})
			} else {
				s.send(Stopped{For: e.For})
			}
			continue
		case JobBegun:
			s.jobOf[e.Hit.ID], s.hitOf[e.Job] = e.Job, e.Hit.ID
		case Resume:
			s.clock.Paused = s.clock.Paused && e.Pause != s.clock.Pause
		}
		s.effects = append(s.effects, effect)
	}
}

// do runs one command. A user is NAME or NAME/SESSION, and "root" is an administrator. A hit
// is its owner and a number, which is also its goroutine; its breakpoint is its owner's initial, from a.
// A job is named by its first hit, and a record has two steps. An arrival is of the latest step, unless a further number names one.
func (s *stage) do(command string) {
	s.effects = nil
	words := append(strings.Fields(command), "", "", "")
	var who Holder
	who.User, who.Session, _ = strings.Cut(words[1], "/")
	user := api.User{Name: who.User, Role: api.RoleDebug}
	if who.User == "root" {
		user.Role = api.RoleAdmin
	}
	number, _ := strconv.ParseUint(words[2], 10, 64)
	hit := func(kind api.HitKind) *Hit {
		return &Hit{Holder: who, At: hostapi.Start{Incarnation: 1, Hit: number<<8 | uint64(words[1][0])}, Hit: api.Hit{
			ID: who.User + words[2], Owner: who.User, Breakpoint: int(words[1][0]-'a') + 1, Kind: kind, Process: "p", Goroutine: int64(number),
		}}
	}
	switch job := s.jobOf[who.User+words[2]]; words[0] {
	case "hit":
		s.send(Announce{hit(api.HitStop)})
	case "snapshot", "record":
		h := hit(api.HitStop)
		if h.Copy = true; words[0] == "record" {
			h.Record = 2
		}
		s.send(Announce{h})
	case "keep":
		s.send(Keep{user, who.Session, s.stop})
	case "copied":
		s.send(Copied{Job: job})
	case "waiting":
		s.send(Waiting{job})
	case "copied-in-part":
		s.send(Copied{Job: job, Lacks: "a caller is missing"})
	case "not-copied":
		s.send(Copied{Job: job, Err: errors.New("its process exited")})
	case "stored":
		s.send(Stored{Job: job})
	case "not-stored":
		s.send(Stored{Job: job, Err: errors.New("the disk is full")})
	case "withdraw":
		s.send(Withdraw{[]hostapi.Start{hit("").At}})
	case "pause":
		s.send(Hold{Holder: who, For: must.Get(time.ParseDuration(cmp.Or(words[2], "0s")))})
	case "continue":
		s.send(Continue{user, api.ContinueRequest{Stop: cmp.Or(number, s.stop), Force: slices.Contains(words, "--force")}, number != 0})
	case "set":
		s.send(Change{User: user, Hit: words[2]})
	case "step":
		s.send(BeginStep{Holder: who, Admin: user.Role == api.RoleAdmin})
	case "run":
		s.send(RunForStep{s.steps})
	case "arrive":
		step, _ := strconv.ParseUint(words[3], 10, 64)
		s.send(Arrive{cmp.Or(step, s.steps), hit(api.HitStep)})
	case "fail":
		s.send(FailStep{Step: s.steps, Why: "its process exited", Stop: true})
	case "agent-lost":
		s.send(FailStep{Step: s.steps, Why: "its agent was lost", Stop: true, IsAgentLost: true})
	case "cancel":
		s.send(CancelStep{s.steps, errors.New("it could not begin")})
	case "clear":
		s.send(Dequeue{[]int{hit("").Breakpoint}})
	case "revoke":
		s.send(Evict{Match: func(h Holder) bool { return h.User == who.User }, Why: "revoked"})
	case "close":
		s.send(Evict{Match: func(h Holder) bool { return h == who }, Why: "closed"})
	case "endangered":
		s.send(Endangered{s.clock.Pause, "data is at risk"})
	case "active":
		s.send(Active{who.User})
	case "yield":
		s.send(Yield{who.User, "idle"})
	case "vanish":
		s.send(Evict{Match: func(h Holder) bool { return h == who }, Why: "vanished", Vanished: true})
	case "after":
		s.time = s.time.Add(must.Get(time.ParseDuration(words[1])))
		s.send(Tick{})
		s.send(Expire{s.time, "time ran out"})
	case "clock":
		s.changeClock(words[1])
	default:
		panic(command)
	}
}

func (s *stage) changeClock(how string) {
	switch how {
	case "slow", "off", "well":
		s.slow, s.off = how == "slow", how == "off"
	case "confirms":
		s.clock.Confirmed = true
	case "lapses":
		s.clock.Paused, s.clock.Lapsed = false, s.clock.Pause
	case "ends": // or rather says that it is about to
		ending := s.clock
		ending.Ending, ending.Silent = true, []pacer.HostID{2}
		s.send(Clock{ending, ""})
	case "stops": // by a host, before its hit is announced
		if !s.clock.Paused {
			s.clock = pacer.Status{Paused: true, Pause: s.clock.Pause + 1, Confirmed: true}
		}
	case "waits":
		s.send(Unclaimed{s.clock.Pause})
	}
	s.send(Clock{s.clock, "no answer from h2"})
}

// describe says what came of the last command: refusals, resumes, ends of steps and the work of jobs, and then the state.
func (s *stage) describe() string {
	var parts []string
	for _, effect := range s.effects {
		switch e := effect.(type) {
		case Refused:
			reason, _, _ := strings.Cut(e.Err.Error(), ";")
			return "refused: " + reason
		case Resume:
			parts = append(parts, map[pacer.Pace]string{pacer.Normal: "resume", pacer.Step: "resume slowly"}[e.Pace])
		case StepBegun:
			if e.IsRecorded() {
				parts = append(parts, "record steps")
			}
		case Copy:
			parts = append(parts, "copy "+e.Hit.ID)
		case Store:
			parts = append(parts, fmt.Sprintf("store %d of %s%s", e.Moments, s.hitOf[e.Job], strings.TrimSuffix(": "+e.Note, ": ")))
			if e.MetFault {
				parts = append(parts, "for a fault")
			}
		case JobEnded:
			parts = append(parts, strings.TrimSuffix(fmt.Sprintf("%s ends: %v", s.hitOf[e.Job], e.Err), ": <nil>"))
		case StepEnded:
			parts = append(parts, "step ends"+strings.TrimSuffix(": "+e.Failure, ": "))
		}
	}
	state := s.State()
	for _, j := range s.Jobs() {
		if j.Kind != api.JobStep {
			parts = append(parts, fmt.Sprintf("[%s's %s: %s]", j.Owner, j.Kind, j.Stage))
		}
	}
	if state.State == api.Running {
		return strings.Join(append(parts, "running"+strings.TrimSuffix(" ("+state.Notice+")", " ()")), " | ")
	}
	text := "paused"
	if state.Hit != nil {
		text = "at " + state.Hit.ID
	}
	for _, h := range state.Holds {
		text += fmt.Sprintf(", %s holds %.0fm", h.Owner, h.Expires.Sub(s.time).Minutes())
	}
	if state.Queued > 0 {
		text += fmt.Sprintf(", %d queued", state.Queued)
	}
	return strings.Join(append(parts, text), " | ")
}

// Each paragraph of a transcript starts with a running fleet.
func TestTranscripts(t *testing.T) {
	transcript.Check(t, func() func(string) string {
		s := newStage()
		return func(command string) string {
			s.do(command)
			return s.describe()
		}
	})
}
