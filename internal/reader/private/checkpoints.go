package private

import (
	"errors"
	"fmt"
	"slices"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/reader/inspect"
	"lull.example/lull/internal/snapshot"
	"lull.example/lull/internal/token"
)

// A copy runs one stretch: from where it began, to where the real goroutine took its next checkpoint. The steps then go on in a
// new copy of that checkpoint, so nothing that the last one predicted is carried over. A what-if never does so.

// errPending is no answer, since the same moves must lead to the same place once the request has ended.
var errPending = errors.New("the request has not ended yet, so the checkpoint that this step needs may be still to come: try again")

// later returns the checkpoints that the copy may go on from, in order. Some may have no image.
func (r *runner) later() []snapshot.Checkpoint {
	list := r.Checkpoints.List
	i := slices.IndexFunc(list, func(c snapshot.Checkpoint) bool { return c.Number > r.checkpoint })
	if i < 0 || r.basis == api.WhatIf {
		return nil
	}
	return list[i:]
}

// findIn returns the first of some checkpoints that matches and has an image, or nil.
func findIn(list []snapshot.Checkpoint, matches func(*snapshot.Checkpoint) bool) *snapshot.Checkpoint {
	for i := range list {
		if c := &list[i]; c.Gap == "" && matches(c) {
			return c
		}
	}
	return nil
}

// mayBePending is the error of a search that has found no checkpoint, or nil if there will be none.
func (r *runner) mayBePending() error {
	if r.Checkpoints.ArePending && r.basis != api.WhatIf {
		return errPending
	}
	return nil
}

// progressOf reports false for a goroutine of the copy that has no checkpoints.
func (r *runner) progressOf(g uint64) (token.Progress, bool) {
	records, errRecords := r.view().CallRecords()
	code, errCode := r.snapshot.Code()
	if errRecords != nil || errCode != nil || g == 0 {
		return token.Progress{}, false
	}
	followers, has := code.Followers(records, r.parts.Memory.Identity().Entry)
	if !has {
		return token.Progress{}, false
	}
	f, err := followers.Follower(g)
	return f.Progress, err == nil
}

// nextOf returns the next checkpoint of one of the copy's goroutines, or nil. It also returns how many passes that has made in the copy.
func (r *runner) nextOf(g uint64) (_ *snapshot.Checkpoint, passes uint32) {
	if len(r.later()) == 0 {
		return nil, 0
	}
	own, has := r.progressOf(g)
	if !has {
		return nil, 0
	}
	return findIn(r.later(), func(c *snapshot.Checkpoint) bool {
		// The first goroutine is never run past a checkpoint. Any other may have been, while the steps followed the first.
		return c.Process.Incarnation == r.Incarnation && c.Name == own.Name && (g == r.began || c.Passes >= own.Passes)
	}), own.Passes
}

// isAtCheckpoint is for a copy that has just made a pass. It reports whether the goroutine that is followed took one there,
// or has ended and woken another that did.
func (r *runner) isAtCheckpoint() bool {
	if r.follows == 0 {
		return false
	}
	if next, passes := r.nextOf(r.copy.G()); next == nil || next.Passes != passes {
		return false
	}
	if r.copy.G() == r.follows {
		return true
	}
	frames, _ := r.framesOf(r.follows)
	return len(frames) == 0
}

// returnTo returns the checkpoint at which a call ended in its caller, or nil.
func (r *runner) returnTo(call token.Link) *snapshot.Checkpoint {
	isAfter := func(c *snapshot.Checkpoint) bool {
		last := c.LastCall
		return c.Answers.IsZero() && last.Incarnation == call.Incarnation && last.Record == call.Record && last.Sequence >= call.Sequence
	}
	if r.basis == api.WhatIf || call.IsZero() {
		return nil
	}
	later := findIn(r.later(), isAfter)
	if later != nil && later.LastCall == call {
		return later
	}
	for _, c := range slices.Backward(r.Checkpoints.List) { // a reply may arrive before its handler has ended
		if c.Number <= r.checkpoint && c.Gap == "" && isAfter(&c) && c.LastCall == call {
			return &c
		}
	}
	return later
}

// calleeOf returns the first checkpoint in the handler of the call that a goroutine of the copy is stuck at, or nil.
func (r *runner) calleeOf(g uint64) *snapshot.Checkpoint {
	own, has := r.progressOf(g)
	next, _ := r.nextOf(g)
	if next != nil { // which knows the real goroutine, if the copy has made this one up
		own = next.Progress
	}
	return findIn(r.later(), func(c *snapshot.Checkpoint) bool {
		return has && c.Answers.Incarnation == own.LastCall.Incarnation && c.Answers.Record == own.LastCall.Record && (next == nil || c.Number < next.Number)
	})
}

// resume lends a runner that is at a checkpoint, with the output and the note of the move so far.
func (r *runner) resume(c *snapshot.Checkpoint, then func(*runner) (*position, error)) (to *position, err error) {
	r.collect()
	err = r.lend(r.readCheckpoint(c.Number), func(next *runner) error {
		thread, errThread := next.snapshot.Target().Thread(Hit)
		records, errRecords := next.snapshot.CallRecords()
		if err := errors.Join(errThread, errRecords); err != nil {
			return err
		}
		chain, err := records.Trace(thread.Registers.G())
		if err != nil {
			return err
		}
		next.position, next.stays, next.origin = &position{note: r.note, output: r.output, trail: r.trail, hasWoken: true}, r.stays, r.origin
		next.beginCertain()
		if err := next.start(chain, stretch{checkpoint: c.Number}, func() error { return next.copy.Resume(thread.Registers) }); err != nil {
			return err
		}
		if err := next.charge(resumeWork); err != nil {
			return err
		}
		to, err = then(next)
		return err
	})
	return to, err
}

// resumeWork is about what it takes to open a checkpoint.
const resumeWork = 10 * lookWork

// checkpointNumbered returns nil for one that has no image, or that the user may not read.
func (w *walker) checkpointNumbered(number int) *snapshot.Checkpoint {
	return findIn(w.Checkpoints.List, func(c *snapshot.Checkpoint) bool { return c.Number == number })
}

func (w *walker) readCheckpoint(number int) lender {
	return func(read func(*inspect.Process) error) error {
		if c := w.checkpointNumbered(number); c != nil {
			return w.ReadCheckpoint(*c, read)
		}
		return errElsewhere
	}
}

// whyNoCheckpoint ends a sentence that says what the copy lacks.
func (r *runner) whyNoCheckpoint() string {
	all := r.Checkpoints
	missed := slices.IndexFunc(r.later(), func(c snapshot.Checkpoint) bool { return c.Gap != "" && c.Process.Incarnation == r.Incarnation })
	if missed < 0 && all.End == "" {
		missed = slices.IndexFunc(r.later(), func(c snapshot.Checkpoint) bool { return c.Gap != "" })
	}
	switch {
	case r.basis == api.WhatIf:
		return "what the real request met there is no answer to your `set`. Use `back` to take that back"
	case missed >= 0:
		return fmt.Sprintf("a checkpoint in %s is missing, since %s", r.later()[missed].Process.Name, r.later()[missed].Lacks)
	case all.End != "":
		return noCheckpoint + ": " + all.End
	case len(all.List) == 0:
		return "the request has no checkpoints. Those need a build by `lull build` of this version"
	}
	return noCheckpoint
}

const noCheckpoint = "the request has no checkpoint there"

// advice replaces that for a snapshot with no checkpoints, if this one was to have them.
func (r *runner) advice(with string) string {
	if r.Checkpoints.WereAsked {
		return ", and " + r.whyNoCheckpoint()
	}
	return with + ", or take one with --checkpoints"
}
