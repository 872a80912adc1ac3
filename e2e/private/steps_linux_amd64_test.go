package private

import (
	"fmt"
	"strings"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
)

func TestStepsGoOnFromASnapshotAndBack(t *testing.T) {
	t.Parallel()
	eachBuild(t, func(f till) {
		t := f.T
		start, _ := f.snapshot("back", "weigh", "front", "/buy?grams=2000")
		log := f.file("back.log")
		f.Refused("nothing before it was kept", "back", "--hit", start)
		inside := f.expect(start, "weighs", api.Happened, "step").Hit
		f.shows(inside.ID, "grams", "2000", api.Happened)
		f.shows(inside.ID, "total", "100", api.Happened, "--frame", "1")
		out := f.step(inside.ID, "stepout").Hit
		equal(t, "what weigh returned", fmt.Sprint(out.Returned[0].Value, " ", out.Returned[0].Basis), "4000 happened")
		equal(t, "the step before that", f.step(out.ID, "back").Hit.ID, inside.ID)
		equal(t, "the step before that", f.step(inside.ID, "back").Hit.ID, start)

		f.expect(start, "rates", api.Happened, "next")
		label := f.expect(start, "label", api.Happened, "until", "back", at("label")).Hit
		f.shows(label.ID, "o.Cents", "4615", api.Happened)
		f.shows(start, "o.Cents", "0", api.Happened)
		heavy := f.expect(label.ID, "heavy", api.Happened, "back").Hit
		f.shows(heavy.ID, "o.Cents", "4115", api.Happened)
		has(t, f.Do("stack", "--hit", label.ID, "--locals"), "Happened", "main.price", "total = 4115", "main.quote", "main.buy", "(earlier)")
		has(t, f.Do("goroutines", "--hit", label.ID), at("label"))
		has(t, f.Do("tree", "--hit", label.ID), at("label"))
		has(t, f.Do("list", "--hit", label.ID), "// at label")

		logged := f.step(f.step(label.ID, "next").Hit.ID, "next")
		equal(t, "the output", fmt.Sprint(logged.Output), fmt.Sprint([]api.Output{{Kind: api.OutputLog, Process: "back", To: "standard error", Text: "priced 4615\n"}}))
		has(t, logged.Hit.Edge, at("log"))
		f.shows(logged.Hit.ID, "o.Label", `"parcel of 2000"`, api.Predicted)
		equal(t, "the real service's log", f.file("back.log"), log)

		f.Refused("does not come to", "until", "back", at("price"), "--hit", start)
		f.Refused("not the id of a private step", "next", "--hit", start+"~x")
		f.Refused("does not lead where it did", "print", "total", "--hit", strings.Replace(inside.ID, "~s~", "~n~", 1))
	})
}

func TestStepsGoUpThroughCallersToTheResponse(t *testing.T) {
	t.Parallel()
	eachBuild(t, func(f till) {
		t := f.T
		start, answer := f.snapshot("back", "weigh", "front", "/buy?grams=20")
		equal(t, "the real answer", answer, "parcel of 20 costs 170")
		for _, command := range []string{"next", "step", "stepout"} {
			last, groups, output := f.toEnd(start, command)
			equal(t, "the last groups of "+command, fmt.Sprint(groups[len(groups)-2:]), "[middle front]")
			has(t, output, "back log: priced 155\n", `{"Grams":20,"Cents":155`, "grpc-status: 0", "front send: HTTP/1.1 200 OK", "\r\n\r\n"+answer+"\n")
			f.Refused("no more of the program's own code", "next", "--hit", last.ID)
		}
		reply := f.expect(start, "front-reply", api.Predicted, "until", "front", at("front-reply")).Hit
		f.shows(reply.ID, "answer.Value", fmt.Sprintf("%q", answer), api.Predicted)
		equal(t, "the group of the step before", f.step(reply.ID, "back").Hit.Group, "front")

		heavier := f.expect(start, "weigh", api.WhatIf, "set", "o.Grams = 5000")
		equal(t, "the new value", heavier.Now.Value, "5000")
		last, _, output := f.toEnd(heavier.Hit.ID, "stepout")
		has(t, output, "\r\n\r\n"+f.get("front", "/buy?grams=5000")+"\n")
		equal(t, "the last basis", last.Basis, api.WhatIf)
		f.shows(f.step(heavier.Hit.ID, "back").Hit.ID, "o.Grams", "20", api.Happened)

		_, _, output = f.toEnd(f.step(start, "set", "o.Grams = 13").Hit.ID, "stepout")
		has(t, output, "front send: HTTP/1.1 502", f.get("front", "/buy?grams=13"))

		_, _, output = f.toEnd(f.step(start, "set", "o.Grams = 666").Hit.ID, "stepout")
		has(t, output, "panic serving", "cursed", "front send: HTTP/1.1 502", ": EOF")

		start, _ = f.snapshot("front", "front-call", "front", "/buy?grams=20")
		f.Refused("at "+at("front-call")+" it calls /till/Quote", "next", "--hit", start)
		f.Refused("take a snapshot in the callee", "step", "--remote", "--hit", start)
		start, _ = f.snapshot("back", "price", "front", "/compare?ends=1")
		waits := f.step(f.step(start, "until", "front", at("compared")).Hit.ID, "set", "ends = false").Hit.ID
		f.Refused("goroutines waits at "+at("get")+" for the reply to its own call", "until", "front", at("buy"), "--hit", waits)
		start, _ = f.snapshot("middle", "middle-call", "front", "/buy?grams=20")
		f.Refused("at "+at("middle-call")+" it calls POST "+f.file("back")+"/price", "next", "--hit", start)
	})
}

func TestUntilFindsWhoWritesAVariable(t *testing.T) {
	t.Parallel()
	eachBuild(t, func(f till) {
		start, _ := f.snapshot("back", "price", "back", "/price?grams=2000")
		writes := func(from, expr, mark, was, now string, args ...string) string {
			f.T.Helper()
			step := f.expect(from, mark, api.Happened, "until", append(args, "--changes", expr)...)
			equal(f.T, "the change to "+expr, step.Was.Value+" to "+step.Now.Value, was+" to "+now)
			f.shows(step.Hit.ID, expr, was, step.Was.Basis)
			return step.Hit.ID
		}
		cents := writes(start, "o.Cents", "cents", "0", "4115")
		surcharge := writes(cents, "o.Cents", "surcharge", "4115", "4615")
		f.Refused("no later statement", "until", "--changes", "o.Cents", "--hit", surcharge)
		label := writes(start, "o.Label", "label", `""`, `"parcel of 2000"`)
		writes(writes(label, "o.Cents", "surcharge", "4115", "4615", "--back"), "o.Cents", "cents", "0", "4115", "--back")
		f.Refused("has not written o.Grams", "until", "--changes", "o.Grams", "--back", "--hit", label)

		rate := writes(label, "total", "rate", "4108", "4115", "--back")
		rate = writes(rate, "total", "rate", "4103", "4108", "--back")
		writes(rate, "total", "rate", "4108", "4115")
		f.Refused("before its function returns", "until", "--changes", "total", "--hit", label)
		f.Refused("is not a variable", "until", "--changes", "total + 1", "--hit", label)
		f.Refused("your own `set`", "until", "--changes", "o.Cents", "--back", "--hit", f.step(f.step(label, "next").Hit.ID, "set", "o.Cents = 1").Hit.ID)
	})
}

func TestARecordsStepsCanBeSteppedFrom(t *testing.T) {
	t.Parallel()
	f := startTill(t)
	set := rig.Ask[api.Breakpoint](f.fleet.Admin, "break", "back", at("price"), "--record", "1")
	f.get("back", "/price?grams=20")
	steps := rig.Ask[api.StepList](f.User, "steps", "--hit", awaitHit(t, f.API(), set.ID).ID).Steps
	equal(t, "the step before the second", f.expect(steps[1].ID, "price", api.Happened, "back").Hit.ID, steps[0].ID)
	f.shows(f.expect(steps[1].ID, "rates", api.Happened, "next").Hit.ID, "total", "140", api.Happened)
}
