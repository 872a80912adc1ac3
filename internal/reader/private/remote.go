package private

import (
	"cmp"
	"errors"
	"fmt"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/reader/interp"
	"lull.example/lull/internal/snapshot"
)

// remote goes to the handler of the request's next call, or of its next to a group. Its move is the moment that it finds.
func (w *walker) remote(moves []move, from *position, group string) (*arrival, error) {
	if !w.Checkpoints.WereAsked {
		return nil, errors.New("a private step cannot enter a call, since the snapshot was taken before its callee had it: take a snapshot in the callee, or one with --checkpoints")
	}
	to, err := w.move(from, func(r *runner) (*position, error) {
		callee := r.nextCallee(cmp.Or(group, api.AnyGroup))
		if callee == nil {
			return nil, cmp.Or(r.mayBePending(), r.noCallee(group))
		}
		_ = r.runStretch() // it is run only for what it writes
		return r.resume(callee, (*runner).stepToHandler)
	})
	if err != nil {
		return nil, err
	}
	return w.arriveAt(moves, from, to), nil
}

// nextCallee prefers a call of the goroutine on show, unless that is the handler, whose goroutines' calls all count.
// Then come the other calls of its process, and last those that the request makes anywhere.
func (r *runner) nextCallee(group string) *snapshot.Checkpoint {
	isWanted := func(c *snapshot.Checkpoint) bool { return !c.Answers.IsZero() && isIn(c.Process, group) }
	if g := r.copy.G(); g != r.handler {
		if own := r.calleeOf(g); own != nil && isWanted(own) {
			return own
		}
	}
	return cmp.Or(
		findIn(r.later(), func(c *snapshot.Checkpoint) bool {
			return isWanted(c) && uint64(c.Answers.Incarnation) == r.Incarnation
		}),
		findIn(r.later(), isWanted))
}

func (r *runner) noCallee(group string) error {
	handler := "a handler"
	if group != "" {
		handler += fmt.Sprintf(" of %.80q", group)
	}
	if why := r.whyNoCheckpoint(); why != noCheckpoint {
		return fmt.Errorf("a private step cannot enter %s from here, since %s", handler, why)
	}
	return fmt.Errorf("the request has no later checkpoint in %s that you may read. "+
		"Either it called none, or its callee was not built by `lull build` of this version, or that one's host was not ready in time: take another snapshot", handler)
}

// runStretch runs the copy until the real request's next checkpoint, or as far as it can.
func (r *runner) runStretch() error {
	r.follows = r.began
	_, err := r.run(interp.Course{}, whileServing)
	return err
}
