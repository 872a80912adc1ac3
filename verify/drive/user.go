package drive

import (
	"bytes"
	"context"
	"encoding/json"
	"slices"
	"strconv"
	"strings"
	"time"

	"lull.example/lull/internal/fleettest"
	"lull.example/lull/verify/record"
	"lull.example/lull/verify/tally"
)

// commandLimit is longer than any command may take, so reaching it is a finding.
const commandLimit = 75 * time.Second

// A user runs lull commands, and records each with its answer. One goroutine at a time reads stacks and lists hits with it.
type user struct {
	name   string
	client fleettest.Client
	record *record.Writer
	listed []record.Hit // the latest answer of `lull hits`
	read   []record.Hit // the hits whose stacks it has seen
}

// ask reports whether the command succeeded.
func (u *user) ask(intent record.Intent, args ...string) (record.Reply, bool) {
	c, _ := u.run(intent, args...)
	return c.Reply, c.Exit == 0
}

func (u *user) run(intent record.Intent, args ...string) (record.Command, []byte) {
	ctx, cancel := context.WithTimeout(context.Background(), commandLimit)
	defer cancel()
	var stderr bytes.Buffer
	cmd := u.client.Command(ctx, append(slices.Clip(args), "--json")...)
	cmd.Stderr = &stderr
	c := record.Command{User: u.name, Args: args, Intent: intent, Sent: record.Now()}
	output, err := cmd.Output()
	ended := record.Now()
	if err == nil {
		err = json.Unmarshal(output, &c.Reply)
	}
	if err != nil {
		c.Error = strings.TrimSpace(stderr.String() + " " + err.Error())
		if c.Exit = cmd.ProcessState.ExitCode(); c.Exit == 0 {
			c.Exit = -1
		}
	}
	c.Reply.Frames = judgedFrames(c.Reply.Frames)
	u.record.Write(record.Event{At: ended, Command: &c})
	return c, output
}

// readStack reads a hit's stack for the first time.
func (u *user) readStack(hit record.Hit) []record.Frame {
	reply, ok := u.ask(record.Intent{About: &hit}, "stack", "--locals", "--hit", hit.ID)
	if ok && len(reply.Frames) > 0 {
		u.read = append(u.read, hit)
	}
	return reply.Frames
}

// walk makes steps until one fails, or else reads where they ended.
func (u *user) walk(from *record.Hit, steps ...string) {
	about := record.Intent{About: from, Stepped: true}
	for _, step := range steps {
		if _, ok := u.ask(about, step); !ok {
			return
		}
	}
	u.ask(about, "stack", "--locals")
}

// keep ends a stop, and reads its snapshot if it got one.
func (u *user) keep(hit *record.Hit) {
	if _, ok := u.ask(record.Intent{About: hit}, "continue", "--keep"); ok {
		u.readAgain(*hit)
	} else {
		u.ask(record.Intent{}, "continue")
	}
}

// openSnapshot asks for what only a snapshot has.
func (u *user) openSnapshot(hit record.Hit) {
	u.ask(record.Intent{About: &hit}, "goroutines", "--hit", hit.ID, "--process", hit.Process)
}

// hits returns some of the hits, or none if lull does not answer.
func (u *user) hits(flags ...string) []record.Hit {
	var reply struct{ Hits []record.Hit }
	if c, output := u.run(record.Intent{}, append([]string{"hits"}, flags...)...); c.Exit != 0 || json.Unmarshal(output, &reply) != nil {
		return nil
	}
	return reply.Hits
}

// readAgain reads stacks that the user has seen before.
func (u *user) readAgain(hits ...record.Hit) {
	for _, hit := range hits {
		u.ask(record.Intent{About: &hit, Again: true}, "stack", "--locals", "--hit", hit.ID)
	}
}

// judgedFrames keeps the gaps, and Tally's own frames with their tickets.
func judgedFrames(frames []record.Frame) []record.Frame {
	frames = slices.DeleteFunc(frames, func(f record.Frame) bool { return f.Gap == "" && !strings.Contains(f.Function, "tally.") })
	for i := range frames {
		frames[i].Function = frames[i].Function[strings.LastIndex(frames[i].Function, "/")+1:]
		frames[i].Locals = slices.DeleteFunc(frames[i].Locals, func(v record.Variable) bool { return v.Name != "ticket" })
	}
	return frames
}

// insist repeats a command until it succeeds, as an engineer would, for a minute at most.
func (u *user) insist(intent record.Intent, args ...string) bool {
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(500 * time.Millisecond) {
		if _, ok := u.ask(intent, args...); ok {
			return true
		}
	}
	return false
}

// watch sets a breakpoint on the watched line.
func (u *user) watch(w record.Watch, flags ...string) (id int, ok bool) {
	args := append([]string{"break", w.Group, tally.WatchedFunction}, flags...)
	if w.Every > 0 {
		args = append(args, "--hit-count", "% "+strconv.Itoa(w.Every))
	}
	if w.Times > 0 {
		args = append(args, "--times", strconv.Itoa(w.Times))
	}
	if w.Tagged {
		args = append(args, "--mine")
	} else if w.Pick != "" {
		args = append(args, w.Pick)
	} else if w.Modulus > 1 {
		args = append(args, "--if", "ticket % "+strconv.FormatUint(w.Modulus, 10)+" == "+strconv.FormatUint(w.Remainder, 10))
	}
	reply, ok := u.ask(record.Intent{Watch: &w}, args...)
	return reply.ID, ok
}

// clearAll also removes a breakpoint whose answer was lost.
func (u *user) clearAll() bool { return u.insist(record.Intent{}, "clear", "--all") }

// listHits records only what is new in the answer.
func (u *user) listHits() bool {
	c, output := u.run(record.Intent{}, "hits")
	var reply struct{ Hits []record.Hit }
	if c.Exit != 0 || json.Unmarshal(output, &reply) != nil {
		return false
	}
	keep := 0
	for keep < min(len(u.listed), len(reply.Hits)) && u.listed[keep] == reply.Hits[keep] {
		keep++
	}
	u.record.Write(record.Event{Listing: &record.Listing{Keep: keep, Rest: reply.Hits[keep:]}})
	u.listed = reply.Hits
	return true
}
