package private

import (
	"fmt"
	"path/filepath"
	"syscall"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/fleettest"
)

// checkpointed takes a snapshot with checkpoints of a request, which it sends to the front. It returns the hit, and the real answer.
func (f till) checkpointed(mark, target string) (hit api.Hit, answer string) {
	f.T.Helper()
	set := rig.Ask[api.Breakpoint](f.User, "break", "front", at(mark), "--snapshot", "--checkpoints")
	answer = f.get("front", target)
	return awaitStored(f.T, f.API(), set.ID), answer
}

// awaitStored is awaitHit for a hit whose note says what became of its checkpoints.
func awaitStored(t testing.TB, c *rpc.Client, breakpoint int) (hit api.Hit) {
	rig.Until(t, "the hit is stored", func() bool {
		hit = awaitHit(t, c, breakpoint)
		return !hit.Storing
	})
	return hit
}

func TestCheckpointsPassCallsAndEnterCallees(t *testing.T) {
	t.Parallel()
	eachBuild(t, func(f till) {
		t := f.T
		first, answer := f.checkpointed("front-call", "/buy?grams=7")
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
		before, _ := f.checkpointed("buy", "/buy?grams=7")
		changed = f.step(f.step(before.ID, "next").Hit.ID, "set", "r.ContentLength = 1").Hit
		f.Refused("no answer to your `set`", "next", "--hit", changed.ID)
		f.Refused("no answer to your `set`", "step", "--remote", "--hit", changed.ID)
	})
}

func TestCheckpointsFollowGoroutinesAndShowAWrongPrediction(t *testing.T) {
	t.Parallel()
	f := startTill(t, "--debug-main")
	first, answer := f.checkpointed("gather", "/gather")
	equal(t, "the real answer", answer, "121 125")
	gathered := f.expect(first.ID, "gathered", api.Happened, "until", "front", at("gathered")).Hit
	f.shows(gathered.ID, "cents[0] + cents[1]", "246", api.Earlier)
	equal(t, "the first callee", f.step(first.ID, "step", "--remote").Hit.Function, "main.price")

	// The copy's random number is not the real one.
	first, answer = f.checkpointed("draw", "/draw")
	call := f.expect(first.ID, "drawn", api.Predicted, "next").Hit
	after := f.step(call.ID, "next").Hit
	has(t, after.Note, "disagrees with the steps before it: lot was "+answer+", and not ")
	f.shows(after.ID, "lot", answer, after.Basis)
	equal(t, "the basis of the step before, afterwards", f.step(after.ID, "back").Hit.Basis, api.Predicted)
}

func TestCheckpointsEndWithTheirBudget(t *testing.T) {
	t.Setenv("LULL_SNAPSHOT_WAIT", "200ms")
	f := startTill(t)
	first, answer := f.checkpointed("poll", "/poll")
	equal(t, "the real answer", answer, "done")
	has(t, first.Note, "its checkpoints end in ")
	f.Refused("checkpoint", "until", "front", at("polled"), "--hit", first.ID)
	if kept := rig.Ask[api.SnapshotList](f.User, "snapshots").Snapshots[0]; kept.Checkpoints == 0 || kept.DelayMS > 200 {
		t.Errorf("%d checkpoints took %v ms", kept.Checkpoints, kept.DelayMS)
	}
}

func TestCheckpointsKeepToGroupsAndMasksAndOutliveTheFleet(t *testing.T) {
	t.Parallel()
	f := startTill(t, "--debug-main")
	first, _ := f.checkpointed("front-call", "/buy?grams=7")
	deep := f.step(first.ID, "until", "back", at("label")).Hit.ID
	read := func(run func(...string) string) string {
		return run("stack", "--hit", deep, "--locals") + run("until", "front", at("front-reply"), "--hit", deep, "--json")
	}
	want := read(f.Do)
	has(t, want, "total = 129", "main.quote", "main.buy")
	file := filepath.Join(f.fleet.Dir, "bug.lull")
	f.Do("save", "--hit", first.ID, file)

	eve := rig.User{Client: fleettest.Client{Binary: f.Binary, Home: filepath.Join(f.fleet.Dir, "users", "eve")}, T: t}
	eve.Do("login", rig.Ask[api.Invitation](f.fleet.Admin, "invite", "--user", "eve", "--role", "snapshot", "--groups", "front").Ticket)
	equal(t, "the group of a step into a closed one", rig.Ask[api.CopyStep](eve, "step", "--hit", first.ID).Hit.Group, "front")
	eve.Refused("in a handler that you may read", "step", "--remote", "--hit", first.ID)
	eve.Refused("only for the groups front", "locals", "--hit", deep)
	hers, _ := till{eve, f.fleet}.checkpointed("front-call", "/buy?grams=7")
	eve.Refused("only for the groups front", "save", "--hit", hers.ID, filepath.Join(f.fleet.Dir, "eve.lull"))

	for _, reader := range rig.Ask[api.Status](f.User, "status").Readers {
		rig.Check(t, syscall.Kill(reader.PID, syscall.SIGKILL))
	}
	rig.Check(t, f.fleet.Coordinator.Restart())
	rig.Until(t, "the coordinator is back", func() bool { _, err := f.Status(t.Context()); return err == nil })
	equal(t, "after the reader and the coordinator, what is read", read(f.Do), want)

	secret, _ := f.checkpointed("draw", "/draw")
	has(t, f.Do("locals", "--hit", f.step(secret.ID, "until", "front", at("signed")).Hit.ID), "token = ", "masked")

	f.fleet.Close()
	stranger := rig.User{Client: fleettest.Client{Binary: f.Binary, Home: filepath.Join(f.fleet.Dir, "nowhere")}, T: t}
	has(t, stranger.Do("open", file, "print", "total", "--hit", deep), "129")
}

func TestALiveSetInACalleeEndsWhatHappened(t *testing.T) {
	t.Parallel()
	f := startTill(t, "--debug-main")
	first, _ := f.checkpointed("front-call", "/buy?grams=7")
	over := f.step(first.ID, "next").Hit
	equal(t, "before the set, the basis", over.Basis, api.Happened)
	admin, answer := f.fleet.Admin, make(chan string, 1)
	admin.Do("break", "back", at("label"), "--times", "1")
	go func() { answer <- f.get("back", "/price") }()
	admin.Wait()
	admin.Do("set", "o.Grams = 7")
	admin.Do("continue")
	<-answer
	file := filepath.Join(f.fleet.Dir, "set.lull")
	f.Do("save", "--hit", first.ID, file)
	has(t, f.Do("next", "--hit", first.ID), "a later `set`")
	has(t, f.Do("open", file, "next", "--hit", first.ID), "a later `set`")
}
