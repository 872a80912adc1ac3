package inspecting

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
)

func TestRangeOverFuncBody(t *testing.T) {
	eachBuild(t, func(t *testing.T, d *depots) {
		d.arm(mark("body"), "--if", "i == 3")
		reply := d.members[0].send("loop", 6)
		d.Wait()
		body := d.frames()[0]
		equal(t, "variables", fmt.Sprintln(local(body, "i"), local(body, "sum"), local(body, "label")), "3 3 \"total\"\n")
		d.Do("clear", "--all")
		for range 6 {
			line := rig.Ask[api.FleetState](d.User, "next").Hit.Line
			if line < lineOf("for") || line > lineOf("body")+2 {
				t.Fatalf("next left the loop, for line %d", line)
			}
			if line == lineOf("body") {
				break
			}
		}
		equal(t, "the next turn", d.Print("i")+" "+d.Print("sum"), "4 6")
		d.Do("continue")
		equal(t, "the reply", <-reply, "total15")
	})
}

func TestLargeValues(t *testing.T) {
	t.Parallel()
	const entries = 1_000_000
	d := start(t, woven())
	d.arm(mark("large"))
	reply := d.members[0].send("large", entries)
	d.Wait()
	if size := len(d.Do("stack", "--locals", "--json")); size > 20_000 {
		t.Errorf("the stack has %d bytes", size)
	}
	if text := d.Print("text"); text != strconv.Quote(strings.Repeat("0123456789abcdef", 1<<16)) {
		t.Errorf("the string came as %d bytes", len(text))
	}
	seen := map[string]bool{}
	for _, start := range []int{0, 200, entries - 50} {
		page := rig.Ask[api.Variable](d.User, "print", "table", "--start", fmt.Sprint(start), "--count", "200")
		equal(t, "entries", page.Len, entries)
		for _, entry := range page.Children {
			seen[entry.Name] = entry.Value == fmt.Sprint(-rig.Must(strconv.Atoi(strings.Trim(entry.Name, "[]"))))
		}
	}
	equal(t, "different entries", len(seen), 450)
	for key, right := range seen {
		equal(t, "the value at "+key, right, true)
	}
	d.Refused("at most", "print", "table", "--count", "1000000")
	d.Refused("invalid shift count", "print", "1 << 99999999999")
	d.Finish()
	equal(t, "the reply", <-reply, fmt.Sprint(1<<20+entries))
}

func TestSetAndPrintAcrossAGroup(t *testing.T) {
	eachBuild(t, func(t *testing.T, d *depots) {
		caller, callee := d.members[0], d.members[1]
		d.arm(mark("quote"))
		reply := caller.send("via/"+callee.address+"/quote", 1)
		d.Wait()
		for _, assignment := range []string{"fee = 1000", "parcel.ID = 20", "rate = rate + 2"} {
			d.Do("set", assignment)
		}
		equal(t, "a call, which sees what was set and passes its own breakpoint", d.Print("quote(parcel) == 10 + 20*rate"), "true")
		remote := slices.IndexFunc(d.frames(), func(f api.Frame) bool { return f.Function == "main.forward" })
		equal(t, "the caller's global", d.Print("address", "--frame", fmt.Sprint(remote)), strconv.Quote(caller.address))
		d.Do("set", "rate = 7", "--frame", fmt.Sprint(remote))

		var values []string
		for _, v := range rig.Ask[api.GroupValues](d.User, "print", "rate * 10", "--group", group).Values {
			values = append(values, v.Name+"="+v.Value)
		}
		equal(t, "across the group", strings.Join(values, " "), caller.name+"=70 "+callee.name+"=50")
		d.Finish()
		equal(t, "the reply", <-reply, "1100")
		equal(t, "the caller's own quote", caller.get("quote", 1), "17")
	})
}

func TestOddGoroutineStandsOut(t *testing.T) {
	t.Parallel()
	d := start(t, woven(), woven(), woven())
	for _, m := range d.members {
		m.get("block", 500)
	}
	d.members[1].get("block", 1)
	var stacks []api.GoroutineStack
	at := func(name string) int {
		return slices.IndexFunc(stacks, func(s api.GoroutineStack) bool {
			return s.State != "runnable" && slices.ContainsFunc(s.Frames, func(f api.Frame) bool { return f.Function == "main.stuck" && f.Line == lineOf(name) })
		})
	}
	d.Do("pause")
	rig.Until(t, "all of them wait", func() bool {
		d.Do("continue")
		d.Do("pause")
		stacks = rig.Ask[api.GoroutineList](d.User, "goroutines", "--group", group).Stacks
		return at("odd") >= 0 && stacks[len(stacks)-1].Count == 1500
	})
	equal(t, "the commonest stack is last", at("stuck"), len(stacks)-1)
	equal(t, "its members", len(stacks[at("stuck")].Members), 3)
	odd := stacks[at("odd")]
	equal(t, "the odd one", fmt.Sprint(odd.Count, " in ", odd.Members[0].Process), "1 in "+d.members[1].name)

	frames := rig.Ask[api.Stack](d.User, "stack", "--process", odd.Members[0].Process, "--goroutine", fmt.Sprint(odd.Members[0].IDs[0])).Frames
	equal(t, "its own stack", slices.ContainsFunc(frames, func(f api.Frame) bool { return f.Line == lineOf("odd") }), true)
}
