package private

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/reader/interp"
	"lull.example/lull/internal/snapshot"
	"lull.example/lull/internal/token"
)

// A cutOff says why the copy of a caller cannot be given its reply. It holds for the snapshot, so trying again would not help.
type cutOff string

func (c cutOff) Error() string { return cannotGoOn(string(c)).Error() }

// A closedCaller is the name of one whose group the user's ticket leaves out.
type closedCaller string

func (c closedCaller) Error() string {
	return cannotGoOn("the handler has returned, and your ticket leaves out the group of its caller " + string(c)).Error()
}

// runOut runs the copy until the request has nothing more to do in its process.
func (r *runner) runOut() error {
	if _, err := r.run(interp.Course{}, whileServing); err != nil || r.checkpoint != 0 && r.callers == 0 || slices.ContainsFunc(r.copy.Output, isReply) {
		return err
	}
	// A gRPC connection's writer is not woken if it was already waiting for a core.
	woke, err := r.copy.WakeRunnable(nil, "google.golang.org/grpc/internal/transport.(*loopyWriter).run")
	if woke && err == nil {
		_, err = r.run(interp.Course{}, whileServing)
	}
	return err
}

// isReply is false for the frames of another request's call, which a connection's writer may have had waiting.
func isReply(w interp.Write) bool {
	spelt, _ := spellFrames(w.Data)
	return w.IsSocket && (bytes.HasPrefix(w.Data, []byte("HTTP/")) || bytes.Contains(spelt, []byte("grpc-status: ")))
}

// goUp runs the copy to its end, and gives the bytes of its reply to a copy of the caller. Then it lends a runner for that.
func (r *runner) goUp(then func(*runner) (*position, error)) (to *position, err error) {
	if err := r.runOut(); err != nil && r.checkpoint != 0 && r.turn.ctx.Err() == nil && r.isServed() {
		return nil, cutOff("the handler has returned, but " + strings.TrimPrefix(err.Error(), cannotGoOnText))
	} else if err != nil {
		return nil, err
	}
	caller, isKept := r.processNamed(uint64(r.caller.Incarnation))
	leftOut := slices.IndexFunc(r.LeftOut, func(p api.Process) bool { return p.Incarnation == uint64(r.caller.Incarnation) })
	switch {
	case !r.isServed():
		return nil, cannotGoOn(r.whyIdle(0))
	case r.caller.IsZero():
		return nil, cutOff("the request has ended, and no caller of it is known")
	case leftOut >= 0:
		return nil, closedCaller(r.LeftOut[leftOut].Name)
	case slices.ContainsFunc(r.Checkpoints.List, func(c snapshot.Checkpoint) bool { return c.Answers == r.caller }):
		return nil, cutOff("the handler has returned, and its caller cannot go on, since " + r.whyNoCheckpoint())
	case !isKept:
		return nil, cutOff("the handler has returned, and its caller is not in the snapshot")
	case r.isForwarded:
		return nil, cutOff(fmt.Sprintf("the handler has returned, and its reply would reach %s through a proxy that is not in the snapshot", caller.Name))
	}
	r.collect()
	err = r.lend(r.readProcess(caller.Incarnation), func(up *runner) error {
		chain, err := up.waiterOn(r.caller)
		if err != nil {
			return err
		}
		up.position = &position{basis: r.basis, edge: r.edge, note: r.note, output: r.output, trail: r.trail}
		if up.basis == api.Happened {
			up.basis, up.edge = api.Predicted, "sends its reply"
		}
		if err := up.start(chain, stretch{r.checkpoint, r.callers + 1}, func() error { return up.deliver(r.copy) }); err != nil {
			return err
		}
		to, err = then(up)
		return err
	})
	return to, err
}

// waiterOn returns the chain of the goroutine that waits on a call.
func (r *runner) waiterOn(link token.Link) (token.Chain, error) {
	records, err := r.snapshot.CallRecords()
	if err != nil {
		return token.Chain{}, err
	}
	chain, err := records.Resolve(link)
	if errors.Is(err, token.ErrReturned) || errors.Is(err, token.ErrShared) || err == nil && chain.Sent != nil {
		return chain, cutOff("the handler has returned, and no goroutine of its caller was waiting for it")
	}
	return chain, err
}

// deliver gives a new copy all that its callee has written to their connection, and its end if the callee has closed that.
func (r *runner) deliver(callee *interp.Copy) error {
	writes := slices.Clip(callee.Output)
	for _, remote := range callee.Closed { // with no reply, as after a panic
		if !slices.ContainsFunc(writes, func(w interp.Write) bool { return w.Remote == remote }) {
			writes = append(writes, interp.Write{Remote: remote})
		}
	}
	why := "the handler has returned, but its reply was not written, as when the goroutine that writes to its connection was busy as the snapshot was taken"
	for _, w := range mergeWrites(writes, true) {
		if w.Remote.Port() == 0 {
			continue
		}
		if w.IsEncrypted {
			why = "the handler has returned, and a reply over TLS cannot be given to the copy of " + r.Name
			continue
		}
		if err := r.copy.Deliver(w.Remote.Port(), w.Data, slices.Contains(callee.Closed, w.Remote)); !errors.Is(err, interp.ErrNoReader) {
			return err
		}
		why = fmt.Sprintf("the handler has returned, but no goroutine of %s was waiting to read from its connection as the snapshot was taken", r.Name)
	}
	return cutOff(why)
}
