package private

import (
	"fmt"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
)

// checkpointed takes a snapshot with checkpoints of a request, which it sends to a service. It returns the hit, and the real answer.
func (f till) checkpointed(group, mark, role, target string) (hit api.Hit, answer string) {
	f.T.Helper()
	set := rig.Ask[api.Breakpoint](f.User, "break", group, at(mark), "--snapshot", "--checkpoints")
	answer = f.get(role, target)
	return awaitHit(f.T, f.API(), set.ID), answer
}

func TestCheckpointsPassCallsAndEnterCallees(t *testing.T) {
	t.Parallel()
	eachBuild(t, func(f till) {
		t := f.T
		first, answer := f.checkpointed("front", "front-call", "front", "/buy?grams=7")
		equal(t, "the real answer", answer, "parcel of 7 costs 141")

		over := f.step(first.ID, "next").Hit
		equal(t, "the line after the call", over.Line, first.Line+1)
		f.shows(over.ID, "answer.Value", fmt.Sprintf("%q", answer), api.Earlier)
		equal(t, "the step before that", f.step(over.ID, "back").Hit.ID, first.ID)

		equal(t, "the next callee", f.step(first.ID, "step", "--remote").Hit.Group, "middle")
		handler := f.step(first.ID, "step", "--remote", "back").Hit
		equal(t, "the callee that was named", handler.Function, "main.price")
		has(t, f.Do("stack", "--hit", handler.ID), "main.price", "main.quote", "main.buy")
		cents := f.step(first.ID, "until", "back", at("cents")).Hit
		f.shows(cents.ID, "total", "129", cents.Basis)

		_, groups, output := f.toEnd(first.ID, "step")
		equal(t, "the groups of step", fmt.Sprint(groups), "[middle back middle front]")
		has(t, output, "back log: priced 129\n", "\r\n\r\n"+answer+"\n")
		_, groups, _ = f.toEnd(first.ID, "next")
		equal(t, "the groups of next", fmt.Sprint(groups), "[front]")

		// What the callee really answered says nothing of a request that was changed.
		changed := f.step(cents.ID, "set", "total = 1000").Hit
		f.shows(f.step(changed.ID, "next").Hit.ID, "o.Cents", "1000", api.WhatIf)
		f.Refused("cannot go on", "until", "middle", at("tax"), "--hit", changed.ID)
		before, _ := f.checkpointed("front", "buy", "front", "/buy?grams=7")
		changed = f.step(f.step(before.ID, "next").Hit.ID, "set", "r.ContentLength = 1").Hit
		f.Refused("no answer to your `set`", "next", "--hit", changed.ID)
		f.Refused("no answer to your `set`", "step", "--remote", "--hit", changed.ID)
	})
}
