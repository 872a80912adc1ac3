package floor

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"lull.example/lull/internal/api"
)

var seeds = flag.Uint64("seeds", 2500, "how many random transcripts to check") // seed 2305 has found a bug

func randomCommands(seed uint64) (commands []string) {
	random := rand.New(rand.NewPCG(seed, 0))
	forms := []string{
		"hit U N", "hit U N", "hit U N", "pause U", "pause U 1h", "continue U", "continue U", "continue U N", "continue root --force", "set U", "set U",
		"step U", "step U", "step U", "run", "run", "arrive step N", "arrive step N", "fail", "cancel", "clear U", "revoke U", "close U", "after 8m",
		"snapshot U 3K", "copied U 3K", "copied U 3K", "record U 4K", "copied U 4K", "copied U 4K", "not-copied U 4K", "stored U 4K",
		"keep U", "vanish U", "copied U N", "copied-in-part U N", "stored U N", "not-stored U N", "withdraw U N", "after 3s",
		"clock slow", "clock off", "clock well", "clock well", "clock confirms", "clock lapses", "clock ends", "clock stops", "clock waits",
	}
	for range 60 {
		user := []string{"ada", "ada", "ada/vim", "bob", "root"}[random.IntN(5)]
		commands = append(commands, strings.NewReplacer("U", user, "K", fmt.Sprint(random.IntN(2)), "N", fmt.Sprint(random.IntN(30))).Replace(forms[random.IntN(len(forms))]))
	}
	return commands
}

// A referee checks the floor's promises from outside, after each command.
type referee struct {
	*stage
	shown    map[string]bool
	stepper  string          // who began the step that has not ended
	recorded map[uint64]bool // the steps of records that have not ended
	barred   map[string]bool // revoked, or forced off, and not heard from since
}

func (r *referee) check(command string) error {
	before, words := r.State(), append(strings.Fields(command), "", "")
	user, _, _ := strings.Cut(words[1], "/")
	r.do(command)
	after, refused := r.State(), strings.HasPrefix(r.describe(), "refused")
	switch {
	case words[0] == "revoke":
		r.barred[user] = true
	case words[2] == "--force":
		r.barred = map[string]bool{"ada": true, "bob": true, "root": true}
	case words[0] == "hit" || words[0] == "pause":
		delete(r.barred, user)
	}
	for _, effect := range r.effects {
		switch e := effect.(type) {
		case Resume:
			if r.Copying() && r.clock.Pause == r.pause {
				return errors.New("the fleet resumes while it is being copied")
			}
		case StepBegun:
			if e.IsRecorded() {
				r.recorded[e.Step] = true
				break
			}
			if r.stepper != "" || len(before.Holds) != 1 || user != "root" && before.Hit.Owner != user {
				return errors.New("a step began without the floor")
			}
			r.stepper = user
			delete(r.barred, user) // a step that fails leaves its user with the fleet
		case StepEnded:
			if !r.recorded[e.Step] {
				r.stepper = ""
			}
			delete(r.recorded, e.Step)
		case Store:
			isPlain := slices.Contains([]string{"hit", "pause", "continue", "step", "run", "arrive", "snapshot", "record", "clear", "keep"}, words[0]) && words[2] != "--force"
			if isPlain && !r.off && e.Note != "" && !strings.HasPrefix(r.hitOf[e.Job], cmp.Or(user, "nobody")) {
				return errors.New("a record is cut short for another user")
			}
		}
	}
	isNew := after.Hit != nil && (before.Hit == nil || before.Hit.ID != after.Hit.ID)
	same := after
	same.Version = before.Version
	for broken, problem := range map[string]bool{
		"the fleet is paused with no hold":                 after.State == api.Paused && len(after.Holds) == 0,
		"it is shown as paused, and runs":                  after.State == api.Paused && !r.clock.Paused,
		"a hit is shown without its owner's hold":          after.Hit != nil && after.Holds[0].Owner != after.Hit.Owner,
		"a snapshot is shown":                              after.Hit != nil && after.Hit.Kind != api.HitStep && after.Hit.Goroutine >= 30,
		"a hit is shown twice":                             isNew && r.shown[after.Hit.ID],
		"a new hit has the number of the old stop":         isNew && after.Stop == before.Stop && before.State == api.Paused,
		"a change is not announced":                        after.Version == before.Version && !reflect.DeepEqual(same, before),
		"a user who was put out has a hold":                slices.ContainsFunc(after.Holds, func(h api.Hold) bool { return r.barred[h.Owner] }),
		"a step outlives its user":                         words[0] == "revoke" && r.stepper == user || words[2] == "--force" && (r.stepper != "" || len(r.recorded) > 0),
		"a job holds the fleet for a user who was revoked": words[0] == "revoke" && slices.ContainsFunc(r.Jobs(), func(j api.Job) bool { return j.Owner == user && j.Stage != api.Storing }),
		"a job is overdue":                                 !r.Due().IsZero() && !r.Due().After(r.time),
		"the floor keeps a pause for nobody":               r.pause != 0 && len(after.Holds) == 0 && len(r.holds) == 0 && !r.Copying() && !slices.ContainsFunc(r.jobs, func(j *job) bool { return j.record.keepsPause() }),
		"a user changes another's stop":                    words[0] == "set" && !refused && user != "root" && before.Holds[0].Owner != user,
		"a user ends another's hold": words[0] == "continue" && user != "root" && slices.ContainsFunc(before.Holds, func(h api.Hold) bool {
			return h.Owner != user && !slices.ContainsFunc(after.Holds, func(kept api.Hold) bool { return kept.Owner == h.Owner })
		}),
	} {
		if problem {
			return errors.New(broken)
		}
	}
	if isNew {
		r.shown[after.Hit.ID] = true
	}
	return nil
}

// turnsLeft counts those who have the fleet or wait for it: the holders, each hit in the queue, and each record or step.
func (r *referee) turnsLeft() int {
	turns := len(r.queue)
	if len(r.holds) > 0 || r.stepper != "" { // a step that fails leaves its user with a hold
		turns++
	}
	for _, j := range r.Jobs() {
		if j.Kind == api.JobStep || j.Kind == api.JobRecord && j.Stage != api.Storing {
			turns++
		}
	}
	return turns
}

func play(commands []string) (transcript string, err error) {
	r := referee{stage: newStage(), shown: map[string]bool{}, recorded: map[uint64]bool{}, barred: map[string]bool{}}
	do := func(commands ...string) {
		for i := 0; i < len(commands) && err == nil; i++ {
			err = r.check(commands[i])
			transcript += commands[i] + " => " + r.describe() + "\n"
		}
	}
	do(commands...)
	const wait = "after 5h" // every deadline passes, and the next ones count from then
	for turns := r.turnsLeft(); turns > 0 && r.turnsLeft() > 0; turns-- {
		do(wait)
	}
	do(wait, wait, "clock waits") // the copying of the last stop runs out, and then its storing
	if err == nil && (r.clock.Paused || r.stepper != "" || len(r.recorded) > 0 || len(r.Jobs()) > 0) {
		err = errors.New("left alone, the fleet does not resume")
	}
	return transcript, err
}

func TestRandomTranscriptsKeepThePromises(t *testing.T) {
	for seed := range *seeds {
		commands := randomCommands(seed)
		if _, err := play(commands); err == nil {
			continue
		}
		for i := len(commands) - 1; i >= 0; i-- {
			shorter := slices.Delete(slices.Clone(commands), i, i+1)
			if _, err := play(shorter); err != nil {
				commands = shorter
			}
		}
		transcript, err := play(commands)
		t.Fatalf("seed %d: %v:\n%s", seed, err, transcript)
	}
}
