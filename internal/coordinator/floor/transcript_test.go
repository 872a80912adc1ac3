package floor

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/horizon/pacer"
)

// A stage runs a Machine against a clock that confirms at once, unless it is told to be slow or off.
type stage struct {
	*Machine
	time      time.Time
	clock     pacer.Status
	slow, off bool
	effects   []Effect // of the last command
}

func newStage() *stage {
	start := time.UnixMicro(0)
	return &stage{Machine: NewMachine(15*time.Minute, start), time: start}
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
		case Resume:
			s.clock.Paused = s.clock.Paused && e.Pause != s.clock.Pause
		}
		s.effects = append(s.effects, effect)
	}
}

// do runs one command. A user is NAME or NAME/SESSION, and "root" is an administrator. A hit
// is its owner and a number, which is also its goroutine; its breakpoint is its owner's initial, from a.
func (s *stage) do(command string) {
	s.effects = nil
	words := append(strings.Fields(command), "", "")
	var who Holder
	who.User, who.Session, _ = strings.Cut(words[1], "/")
	user := api.User{Name: who.User, Role: api.RoleDebug}
	if who.User == "root" {
		user.Role = api.RoleAdmin
	}
	number, _ := strconv.ParseUint(words[2], 10, 64)
	hit := func(kind api.HitKind) *Hit {
		return &Hit{Holder: who, Hit: api.Hit{
			ID: who.User + words[2], Owner: who.User, Breakpoint: int(words[1][0]-'a') + 1, Kind: kind, Process: "p", Goroutine: int64(number),
		}}
	}
	switch words[0] {
	case "hit":
		s.send(Announce{hit(api.HitStop)})
	case "snapshot", "record":
		h := hit(api.HitStop)
		if h.Copy = true; words[0] == "record" {
			h.Holder = Recorder(h.ID)
		}
		s.send(Announce{h})
	case "copy":
		s.send(Copy{who.User + words[2]})
	case "copied":
		s.send(Copied{who.User + words[2]})
	case "record-step":
		s.send(BeginStep{Recorder(who.User + words[2]), true})
	case "recorded":
		s.send(Recorded{Recorder(who.User + words[2])})
	case "pause":
		s.send(Hold{Holder: who, For: must.Get(time.ParseDuration(cmp.Or(words[2], "0s")))})
	case "continue":
		s.send(Continue{user, api.ContinueRequest{Stop: cmp.Or(number, s.stop), Force: words[2] == "--force"}})
	case "set":
		s.send(Change{user, words[2]})
	case "step":
		s.send(BeginStep{who, user.Role == api.RoleAdmin})
	case "run":
		s.send(RunForStep{s.steps})
	case "arrive":
		s.send(Arrive{s.steps, hit(api.HitStep)})
	case "fail":
		s.send(FailStep{Step: s.steps, Why: "its process exited", Stop: true})
	case "cancel":
		s.send(CancelStep{s.steps})
	case "clear":
		s.send(Dequeue{[]int{hit("").Breakpoint}})
	case "revoke":
		s.send(Evict{func(h Holder) bool { return h.User == who.User }, "revoked"})
	case "close":
		s.send(Evict{func(h Holder) bool { return h == who }, "closed"})
	case "after":
		s.time = s.time.Add(must.Get(time.ParseDuration(words[1])))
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
	case "stops": // by a host, before its hit is announced
		if !s.clock.Paused {
			s.clock = pacer.Status{Paused: true, Pause: s.clock.Pause + 1, Confirmed: true}
		}
	case "waits":
		s.send(Unclaimed{s.clock.Pause})
	}
	s.send(Clock{s.clock, "no answer from h2"})
}

// describe says what came of the last command: refusals, resumes and ends of steps, and then the state.
func (s *stage) describe() string {
	var parts []string
	for _, effect := range s.effects {
		switch e := effect.(type) {
		case Refused:
			reason, _, _ := strings.Cut(e.Err.Error(), ";")
			return "refused: " + reason
		case Resume:
			parts = append(parts, map[pacer.Pace]string{pacer.Normal: "resume", pacer.Step: "resume slowly"}[e.Pace])
		case StepEnded:
			parts = append(parts, "step ends"+strings.TrimSuffix(": "+e.Failure, ": "))
		}
	}
	state := s.State()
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

// Each paragraph of a transcript starts with a running fleet. A line is a command, "=>", and what comes of it.
func TestTranscripts(t *testing.T) {
	for _, file := range must.Get(filepath.Glob("testdata/*.txt")) {
		s := newStage()
		for i, line := range strings.Split(string(must.Get(os.ReadFile(file))), "\n") {
			command, want, _ := strings.Cut(line, "=>")
			if line == "" || line[0] == '#' {
				s = newStage()
			} else if s.do(command); s.describe() != strings.TrimSpace(want) {
				t.Errorf("%s:%d: %s=> %s", file, i+1, command, s.describe())
			}
		}
	}
}
