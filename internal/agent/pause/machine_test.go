package pause

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/transcript"
)

// A stage runs a Machine against a clock that does as it is told, and a freezer that is done only when a command says so.
type stage struct {
	*Machine
	now      time.Time
	over     uint32
	stopsOff bool
	said     []string
}

func (s *stage) say(format string, args ...any) {
	s.said = append(s.said, fmt.Sprintf(format, args...))
}

type stageClock struct{ *stage }

func (c stageClock) Stop() bool     { return c.hold("stop the fleet") }
func (c stageClock) Keep() bool     { return c.hold("keep the clock") }
func (c stageClock) Release(uint32) { c.say("release the clock") }
func (c stageClock) Over() uint32   { return c.over }

func (s *stage) hold(how string) bool {
	if !s.stopsOff {
		s.say("%s", how)
	}
	return !s.stopsOff
}

// do runs one command. Its number is a pid, a lease, a thread or a pause.
func (s *stage) do(command string) string {
	s.said = nil
	words := append(strings.Fields(command), "", "")
	n, _ := strconv.Atoi(words[1])
	thread, err := Thread{Hit: uint64(n)}, error(nil)
	switch words[0] {
	case "pause":
		s.Pause()
	case "resume":
		s.over = uint32(n)
		s.Resume()
	case "done":
		s.Done()
	case "scan":
		s.Scanned(0)
	case "stops":
		s.stopsOff = words[1] == "off"
	case "after":
		s.now = s.now.Add(must.Get(time.ParseDuration(words[1])))
		if due := s.Due(); !due.IsZero() && !s.now.Before(due) {
			s.Tick(s.now)
		}
	case "start":
		s.Started(n)
	case "lease":
		_, err = s.Lease(n, s.now)
	case "return":
		s.Return(Lease(n))
	case "alone":
		if !s.RunAlone(n) {
			s.say("refused")
		}
	case "refreeze":
		s.Refreeze(n)
	case "park":
		s.Parked(thread, s.now)
	case "stop":
		err = s.Stop(thread, AnswerLimit, s.now)
	case "show":
		if !s.Shown(thread, uint32(must.Get(strconv.Atoi(words[2])))) {
			s.say("too late")
		}
	case "release":
		s.Released(thread)
	case "unclaimed":
		s.Unclaimed()
	case "session":
		map[string]func(){"begins": s.SessionBegan, "ends": func() { s.SessionEnded(s.now) }}[words[1]]()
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
		case Revoke:
			s.say("revoke %d: %v", e.Lease, e.Why)
		case Hurry:
			s.say("hurry %d", e.Hit)
		case Unpark:
			s.say("unpark %d", e.Hit)
		case Unclaim:
			var hits []uint64
			for _, t := range e.Threads {
				hits = append(hits, t.Hit)
			}
			s.say("unclaim %v", hits)
		}
	}
	switch task, found := s.Next(); {
	case !found:
	case task.All && task.Freeze:
		s.say("freeze all")
	case task.All:
		s.say("thaw all%s", strings.TrimSuffix(fmt.Sprint(" but ", task.PIDs), " but []"))
	case task.Freeze:
		s.say("freeze %v", task.PIDs)
	default:
		s.say("thaw %v", task.PIDs)
	}
}

func TestTranscripts(t *testing.T) {
	transcript.Check(t, func() func(string) string {
		s := &stage{now: time.Unix(1, 0)}
		s.Machine = NewMachine(stageClock{s})
		return s.do
	})
}
