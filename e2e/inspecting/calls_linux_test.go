package inspecting

import (
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
)

func TestCallsWorkInAnyFrameAndAfterTheProcessHasEnded(t *testing.T) {
	t.Parallel()
	d := start(t, woven(), woven())
	caller, callee := d.members[0], d.members[1]
	d.Refused("cannot be passed as an interface", "break", group, mark("quote"), "--if", `fmt.Sprint(*parcel) == ""`)
	// No plan can foresee that this needs passes, which only a function in a map reads.
	d.arm(mark("quote"), "--if", `fmt.Sprint(routes["passes"](0), parcel.Kilos) == "0 3.5" && quote(parcel) > rate && time.Since(started) > 0`)
	equal(t, "a pass that is no hit", caller.get("via/"+callee.address+"/quote", 1), "13")
	before := rig.Must(time.ParseDuration(callee.get("age", 0)))
	reply := caller.send("via/"+callee.address+"/quote", 7)
	hit := d.Wait()
	frames := d.frames()
	remote := fmt.Sprint(slices.IndexFunc(frames, func(f api.Frame) bool { return f.Function == "main.serve" && f.Process == caller.name }))
	now := d.Print("time.Now().UnixNano()")
	ages := []string{d.Print("int64(time.Since(started))"), d.Print("time.Now().UnixNano() - started.UnixNano()")}
	check := func(ask func(args ...string) string) {
		t.Helper()
		for _, c := range [][3]string{
			{"0", "quote(parcel)", "31"}, {"0", "pass(parcel.ID) + 3", "10"}, {"0", `routes["passes"](0)`, "interface {}(int64) 0"},
			{"0", "time.Now().UnixNano()", now},
			{remote, "r.URL.String()", fmt.Sprintf(`"/via/%s/quote?7"`, callee.address)}, {remote, "r.Context().Err()", "error nil"},
			{remote, "r.URL.IsAbs()", "false"}, {remote, "r.UserAgent()", `"Go-http-client/1.1"`}, // which the program never calls
			{remote, "r.Context().Value(http.LocalAddrContextKey).String()", fmt.Sprintf("%q", caller.address)},
		} {
			equal(t, c[1], strings.TrimSpace(ask("print", c[1], "--frame", c[0])), c[2])
		}
	}
	check(d.Do)
	d.Refused("outside the process", "print", `os.WriteFile("written", nil, 0)`)
	d.Do("continue", "--keep")
	equal(t, "the reply", <-reply, "31")
	after := rig.Must(time.ParseDuration(callee.get("age", 0)))
	for _, text := range ages {
		if age := time.Duration(rig.Must(strconv.Atoi(text))); age < before || age > after {
			t.Errorf("at the hit its age was %v, which is not between %v and %v", age, before, after)
		}
	}
	for _, m := range d.members {
		rig.Check(t, m.Kill())
		m.Wait()
	}
	check(func(args ...string) string { return d.Do(append(args, "--hit", hit.ID)...) })
	file := filepath.Join(t.TempDir(), "saved")
	d.Do("save", "--hit", hit.ID, file)
	check(func(args ...string) string { return d.Do(append([]string{"open", file}, args...)...) })
}

func TestALogpointLearnsWhatItsCallsRead(t *testing.T) {
	t.Parallel()
	d := start(t, woven())
	d.arm(mark("quote"), "--log", `{routes["passes"](0).(int64)} passes`)
	rig.Until(t, "the message is whole", func() bool {
		d.members[0].get("quote", 1)
		return slices.ContainsFunc(d.hits(), func(hit api.Hit) bool { return hit.Message == "0 passes" })
	})
}
