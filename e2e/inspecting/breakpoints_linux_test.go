package inspecting

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
)

func TestHundredGoroutinesHitOneLineAtOnce(t *testing.T) {
	t.Parallel()
	d := start(t, woven())
	d.arm(mark("sit"))
	seats, ids := map[string]int{}, map[string]bool{}
	d.eachStop(d.members[0].send("crowd", 100), func(hit *api.Hit) {
		seats[d.Print("seat")]++
		ids[hit.ID] = true
	})
	for seat := range 100 {
		equal(t, fmt.Sprint("stops for seat ", seat), seats[fmt.Sprint(seat)], 1)
	}
	hits := d.hits()
	equal(t, "hits listed", len(hits), 100)
	equal(t, "those not shown", len(slices.DeleteFunc(hits, func(hit api.Hit) bool { return ids[hit.ID] })), 0)
}

func TestConditions(t *testing.T) {
	eachBuild(t, func(t *testing.T, d *depots) {
		for condition, want := range map[string]string{
			`parcel.City == "Bern" && parcel.ID > rate`:   "5 7", // in the stub
			"parcel.Kilos > 2.7 || parcel.ID == 0":        "0 6 7",
			`parcel.City+"!" == "Bern!" && parcel.ID > 1`: "3 5 7", // by a reader
		} {
			d.arm(mark("quote"), "--if", condition)
			done := make(chan string)
			go func() {
				for n := range 8 {
					d.members[n%2].get("quote", n)
				}
				close(done)
			}()
			equal(t, condition, d.valuesAtStops(done, "parcel.ID"), want)
			d.Do("clear", "--all")
		}
		d.Refused(`did you mean "parcel"`, "break", group, mark("quote"), "--if", "parcle.ID == 1")
		d.Refused("not a Go expression", "break", group, mark("quote"), "--if", "parcel.ID =")
		d.Refused("signals blocked", "break", group, "runtime.sighandler")
		equal(t, "breakpoints left", len(rig.Ask[api.BreakpointList](d.User, "breakpoints").Breakpoints), 0)
	})
}

func TestWithNoSourceAnUnprovenVariableIsRefused(t *testing.T) {
	program, location := plain("-trimpath"), mark("quote")
	rig.Lull()           // which is built from here
	t.Chdir(t.TempDir()) // so that the source cannot be found
	d := start(t, program)
	d.Refused("parcel is optimised away", "break", group, location, "--if", "parcel.ID == 4")
	d.arm("main.quote")
	equal(t, "the parcel, on entry", d.valuesAtStops(d.members[0].send("quote", 4), "parcel.ID"), "4")
}

func TestFalseConditionNeverStopsTheFleet(t *testing.T) {
	t.Parallel()
	d := start(t, woven())
	before := rig.Ask[api.Status](d.User, "status").Stop
	for condition, passes := range map[string]int{"i < 0": 200_000, "float64(i) < 0": 200_000, `string(rune(i)) == ""`: 2_000} {
		d.arm(mark("tally"), "--if", condition)
		equal(t, "the sum", d.members[0].get("tally", passes), fmt.Sprint(passes*(passes-1)/2))
		equal(t, condition+": stops", rig.Ask[api.Status](d.User, "status").Stop, before)
		equal(t, condition+": hits", len(d.hits()), 0)
		d.Do("clear", "--all")
	}
	d.arm(mark("tally"), "--if", "i == 54321")
	equal(t, "the control", d.valuesAtStops(d.members[0].send("tally", 100_000), "i"), "54321") // in the line's frame, not the inlined Add's
}

func TestHitCountsAreFleetWide(t *testing.T) {
	t.Parallel()
	d := start(t, woven(), woven())
	for test, want := range map[string]string{"3": "3", ">= 7": "7 8", "% 3": "3 6", "< 3": "1 2"} {
		d.arm(mark("quote"), "--hit-count", test)
		done := make(chan string)
		go func() {
			for n := 1; n <= 8; n++ {
				d.members[n%2].get("quote", n)
			}
			close(done)
		}()
		equal(t, test, d.valuesAtStops(done, "parcel.ID"), want)
		d.Do("clear", "--all")
	}
}

func TestEditorPathsBind(t *testing.T) {
	t.Parallel()
	d := start(t, woven("-trimpath"), plain("-buildmode=pie"))
	for _, checkout := range []string{rig.Must(filepath.Abs("../..")), "/home/someone/src/lull"} {
		equal(t, "armed", d.arm(fmt.Sprintf("%s/%s/main.go:%d", checkout, folder, lineOf("quote"))).Armed, 2)
		for _, m := range d.members {
			equal(t, "the parcel in "+m.name, d.valuesAtStops(m.send("quote", 4), "parcel.City"), `"Oslo"`)
		}
		d.Do("clear", "--all")
	}
	d.Refused("has no file", "break", group, fmt.Sprintf("/home/someone/src/lull/other/main.go:%d", lineOf("quote")))
}

func TestStrippedBinaryPausesAndNamesTheFix(t *testing.T) {
	t.Parallel()
	for _, flags := range []string{"-ldflags=-s -w", "-ldflags=-w"} {
		d := start(t, plain(flags))
		d.Refused("without -ldflags=-s and -w", "break", group, "main.quote")
		d.Do("pause")
		reply := d.members[0].send("quote", 1)
		d.Refused("without -ldflags=-s and -w", "print", "rate", "--process", d.members[0].name)
		equal(t, "replies during the pause", len(reply), 0)
		d.Do("continue")
		equal(t, "the reply", <-reply, "13")
	}
}

func TestStrippedCallerIsAGap(t *testing.T) {
	t.Parallel()
	stripped := filepath.Join(rig.Dir(t), "depot")
	if err := exec.Command("strip", "--strip-debug", "-o", stripped, woven()).Run(); err != nil {
		t.Skipf("it needs strip: %v", err)
	}
	d := start(t, woven(), stripped)
	d.arm(mark("quote"))
	d.eachStop(d.members[1].send("via/"+d.members[0].address+"/quote", 1), func(*api.Hit) {
		frames := d.frames()
		equal(t, "the end of the stack", frames[len(frames)-1].Gap, api.GapUntraced)
	})
	equal(t, "hits", len(d.hits()), 1)
}

func TestEveryCopyOfALineHits(t *testing.T) {
	eachBuild(t, func(t *testing.T, d *depots) {
		for _, location := range []string{mark("twice"), "main.twice"} {
			id := d.arm(location).ID
			stops := 0
			answer := d.eachStop(d.members[0].send("copies", 1), func(hit *api.Hit) {
				stops++
				equal(t, "breakpoint", hit.Breakpoint, id)
				equal(t, "function", d.frames()[0].Function, "main.twice[...]")
			})
			equal(t, "stops at "+location, stops, 4)
			equal(t, "the reply", answer, "2 4 ss 6")
			d.Do("clear", "--all")
		}
	})
}

func TestGroupWithTwoBuilds(t *testing.T) {
	t.Parallel()
	d := start(t, woven(), plain("-tags=extra", "-gcflags=-N -l"))
	equal(t, "armed", d.arm(mark("quote")).Armed, 2)
	for _, m := range d.members {
		equal(t, "the parcel in "+m.name, d.valuesAtStops(m.send("quote", 7), "parcel.ID"), "7")
	}
	partly := d.arm("main.extra")
	if partly.Armed != 1 || len(partly.Unarmed) != 1 || partly.Unarmed[0].Process != d.members[0].name ||
		!strings.Contains(partly.Unarmed[0].Reason, "no function main.extra") {
		t.Errorf("got %+v, want one member armed and the other named", partly)
	}
	equal(t, "the member that has it", d.valuesAtStops(d.members[1].send("extra", 9), "n"), "9")
}

func TestDeathShowsTheStackAcrossServices(t *testing.T) {
	t.Parallel()
	for _, death := range []string{"panic", "fatal"} {
		d := start(t, woven(), woven())
		caller, victim := d.members[0], d.members[1]
		d.arm(death)
		var lines []string
		answer := d.eachStop(caller.send("via/"+victim.address+"/"+death, 5), func(*api.Hit) {
			for _, frame := range d.frames() {
				if frame.Line == lineOf(death) || frame.Function == "main.forward" {
					lines = append(lines, fmt.Sprint(frame.Process, ":", frame.Line))
				}
			}
		})
		equal(t, death, strings.Join(lines, " "), fmt.Sprintf("%s:%d %s:%d", victim.name, lineOf(death), caller.name, lineOf("forward")))
		equal(t, "the reply, once it has died", answer, "failed")
	}
}

// A breakpoint on "fatal" is in two functions of the runtime, and each of these deaths passes another.
func TestAHitNamesThePlaceThatWasPassed(t *testing.T) {
	t.Parallel()
	d := start(t, plain(), plain())
	d.arm("fatal")
	var hits, frames []string
	for i, death := range []string{"fatal", "thrown"} {
		d.eachStop(d.members[i].send(death, 5), func(hit *api.Hit) {
			top := d.frames()[0]
			hits, frames = append(hits, fmt.Sprint(hit.Function, hit.File, hit.Line)), append(frames, fmt.Sprint(top.Function, top.File, top.Line))
		})
	}
	equal(t, "different places", len(slices.Compact(slices.Clone(frames))), 2)
	equal(t, "the hits' places", fmt.Sprint(hits), fmt.Sprint(frames))
}

// The line begins with an inlined call, whose frame the user did not ask for.
func TestAHitKeepsItsFrameOnceItsBreakpointIsCleared(t *testing.T) {
	t.Parallel()
	d := start(t, plain())
	d.arm(mark("tally"), "--if", "i == 2")
	reply := d.members[0].send("tally", 3)
	d.Do("wait")
	d.Do("clear", "--all")
	equal(t, "i", d.Print("i"), "2")
	equal(t, "the line after next", rig.Ask[api.FleetState](d.User, "next").Hit.Line, lineOf("tally")+1)
	d.Do("continue")
	equal(t, "the reply", <-reply, "3")
}
