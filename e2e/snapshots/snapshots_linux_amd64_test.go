package snapshots

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/fleettest"
	"lull.example/lull/internal/segment"
)

// A question is asked of a hit, and its answer is text.
type question func(c *rpc.Client, hit string) string

func answerOf(reply any, err error) string {
	if err != nil {
		return "error: " + err.Error()
	}
	return string(rig.Must(json.Marshal(reply)))
}

// expressions makes questions by random walks into the variables of a stack's frames, and some globals.
func expressions(ctx context.Context, c *rpc.Client, count int, globals ...string) (questions []question) {
	random := rand.New(rand.NewPCG(1, 2))
	frames := rig.Must(api.GetStack.Call(ctx, c, api.StackRequest{Detail: api.Detail{Locals: true, Library: true}})).Frames
	for len(questions) < count {
		frame := random.IntN(len(frames))
		next := frames[frame].Locals
		for _, global := range globals {
			next = append(slices.Clip(next), api.Variable{Expr: global})
		}
		for len(next) > 0 && len(questions) < count && random.IntN(12) > 0 {
			v := next[random.IntN(len(next))]
			expr := fmt.Sprintf([]string{"%s", "%s", "%s", "%s", "len(%s)", "&%s", "%s == nil", "%s + %[1]s"}[random.IntN(8)], v.Expr)
			if v.Expr == "" {
				break
			}
			questions = append(questions, func(c *rpc.Client, hit string) string {
				return expr + ": " + answerOf(api.Eval.Call(ctx, c, api.EvalRequest{Scope: api.Scope{Hit: hit, Frame: frame}, Expr: expr}))
			})
			whole, _ := api.Eval.Call(ctx, c, api.EvalRequest{Scope: api.Scope{Frame: frame}, Expr: v.Expr}) // an error ends the walk
			next = whole.Children
		}
	}
	return questions
}

func askAll(c *rpc.Client, hit string, questions []question) (answers []string) {
	for _, q := range questions {
		answers = append(answers, q(c, hit))
	}
	return answers
}

func compare(t testing.TB, when string, got, want []string) {
	t.Helper()
	differ := 0
	for i := range want {
		if got[i] != want[i] {
			if differ++; differ <= 3 {
				t.Errorf("%s, the snapshot says\n%.1500s\nand the stop said\n%.1500s", when, got[i], want[i])
			}
		}
	}
	if differ > 0 {
		t.Errorf("%s, %d of %d answers differ", when, differ, len(want))
	}
}

func TestAKeptStopAnswersAsTheLiveOneDid(t *testing.T) {
	t.Parallel()
	a := startAtlas(t, fleettest.Config{}, 0)
	u, ctx := a.Admin, t.Context()
	u.Refused("no stop to keep", "continue", "--keep")
	u.Do("break", "router", route, "--times", "1")
	answer := a.ask(7)
	hit, c := u.Wait().ID, u.API()
	u.Do("set", "total = 100")

	questions := expressions(ctx, c, 300, "main.cities", "main.ring", "main.errLost", "main.served", "http.DefaultTransport")
	command := func(args ...string) {
		questions = append(questions, func(_ *rpc.Client, hit string) string {
			return strings.Join(args, " ") + ": " + u.Do(append(args, "--json", "--hit", hit)...)
		})
	}
	command("tree")
	command("locals")
	command("goroutines")
	command("print", "main.role", "--group", "ledger")
	has(t, u.Do("tree"), "ledger")
	for _, process := range []string{"front", "router", "ledger"} {
		command("goroutines", "--process", process)
		command("print", "main.served", "--process", process)
		command("locals", "--process", process, "--goroutine", "1", "--frame", "3")
	}
	for _, request := range []api.StackRequest{{Detail: api.Detail{Locals: true, Library: true}}, {Process: "ledger", Goroutine: 1}} {
		questions = append(questions, func(c *rpc.Client, hit string) string {
			request.Hit = hit
			stack, err := api.GetStack.Call(ctx, c, request)
			return answerOf(stack.Frames, err)
		})
	}
	live := askAll(c, hit, questions)

	kept := rig.Ask[api.FleetState](u, "continue", "--keep")
	equal(t, "the kept hit", kept.Kept.ID, hit)
	equal(t, "its note", kept.Kept.Note, "")
	has(t, answer(), "124c7")
	compare(t, "after the stop", askAll(c, hit, questions), live)
	whatIf := rig.Ask[api.CopyStep](u, "set", "total = 1", "--hit", hit).Hit.ID
	equal(t, "the total in a what-if", u.Print("total", "--hit", whatIf), "1")
	equal(t, "the total in the snapshot", u.Print("total", "--hit", hit), "100")
	if _, err := api.Set.Call(ctx, c, api.SetRequest{Scope: api.Scope{Hit: hit}, Target: "total", Value: "1"}); err == nil || !strings.Contains(err.Error(), "nothing in it can be set") {
		t.Errorf("a live assignment in the snapshot gives %v", err)
	}
	a.killAll()
	compare(t, "after the processes and the coordinator", askAll(u.API(), hit, questions), live)
	u.Refused("only its request's processes: front, ledger, router", "print", "main.role", "--hit", hit, "--process", "other")

	file := filepath.Join(a.Dir, "bug.lull")
	u.Do("save", "--hit", hit, file)
	u.Refused("exists", "save", "--hit", hit, file)
	equal(t, "the file's mode", rig.Must(os.Stat(file)).Mode().Perm(), 0o600)
	a.Close()
	stranger := fleettest.Client{Binary: a.Binary, Home: filepath.Join(a.Dir, "nowhere")}
	prompt := stranger.Command(ctx, "open", file)
	prompt.Dir, prompt.Stdin = a.Dir, strings.NewReader("print start.Next.Name\ntree\ngoroutine ledger\nprint main.role\n")
	has(t, string(rig.Must(prompt.CombinedOutput())), "// ROUTE", `"c8"`, "ledger", `"ledger"`)
	has(t, rig.Must(stranger.Run(ctx, "open", file, "print", "total")), "100")
	rig.Check(t, os.Truncate(file, 1<<20))
	rig.User{Client: stranger, T: t}.Refused("not a whole file", "open", file)
}

func TestASnapshotResumesByItself(t *testing.T) {
	t.Parallel()
	a := startAtlas(t, fleettest.Config{}, 0)
	ann, bob, eve := a.Invite("ann", api.RoleDebug), a.Invite("bob", api.RoleDebug), a.Invite("eve", api.RoleLook)
	ann.Refused("either takes snapshots", "break", "router", route, "--snapshot", "--capture")
	ann.Refused("--into is for", "break", "router", route, "--into")
	ann.Refused("from 1 to 1000 steps", "break", "router", route, "--record", "1001")
	eve.Refused(`needs "snapshot"`, "break", "router", route, "--snapshot")
	waited, waiter := make(chan api.FleetState, 1), ann.API()
	go func() {
		if state, err := api.Wait.Call(t.Context(), waiter, api.None{}); err == nil {
			waited <- state
		}
	}()

	other := rig.Ask[api.Breakpoint](bob, "break", "router", route, "--snapshot") // the two coincide
	hit := a.take(ann, 5, "router", route, "--snapshot")
	equal(t, "the hit", fmt.Sprint(hit.Kind, hit.Kept, hit.Note), "snapshottrue")
	equal(t, "the city", eve.Print("start.Name", "--hit", hit.ID), `"c5"`)
	equal(t, "the other's city", bob.Print("start.Name", "--hit", awaitHits(bob, other.ID)[0].ID), `"c5"`)
	has(t, a.ask(6)(), "21c6")
	equal(t, "the count at the hit", ann.Print("main.served.v", "--hit", hit.ID), "1")
	equal(t, "the breakpoints left", len(rig.Ask[api.BreakpointList](ann, "breakpoints").Breakpoints), 0)

	record := a.take(ann, 10, "router", route, "--record", "8")
	steps := rig.Ask[api.StepList](ann, "steps", "--hit", record.ID).Steps
	equal(t, "the number of steps", len(steps), 9)
	var totals []string
	for _, step := range steps {
		totals = append(totals, ann.Print("total", "--hit", step.ID))
		equal(t, "a step's line", rig.Ask[api.Stack](ann, "stack", "--hit", step.ID).Frames[0].Line, step.Line)
	}
	equal(t, "the totals", fmt.Sprint(totals), "[0 0 0 10 10 10 21 21 21]")
	prompt := ann.Command(t.Context(), "debug")
	prompt.Stdin = strings.NewReader(fmt.Sprintf("hit %s\nforward 2\nforward\nback\nsteps\nbreak router %s --record 2\n", record.ID, route))
	has(t, string(rig.Must(prompt.CombinedOutput())), "Step 2 of 8", "Step 3 of 8", "total = 10  (was 0)", "Step 2 of 8", "total = 0  (was 10)", "2 *")

	across := a.take(ann, 20, "front", fmt.Sprint("main.go:", lineOf("// SEND")), "--if", `peer == "router"`, "--record", "3", "--into")
	steps = rig.Ask[api.StepList](ann, "steps", "--hit", across.ID).Steps
	equal(t, "the last step's process", fmt.Sprint(len(steps), steps[len(steps)-1].Process, across.Note), "4router")
	has(t, ann.Do("stack", "--hit", steps[3].ID), "main.router", "main.front")
	select {
	case state := <-waited:
		t.Fatalf("wait returned %+v", state)
	default:
	}

	bob.Refused("belongs to ann", "save", "--hit", hit.ID, filepath.Join(a.Dir, "taken"))
	bob.Refused("belongs to ann", "discard", "--hit", hit.ID)
	ann.Do("discard", "--hit", hit.ID)
	ann.Refused("is gone", "stack", "--hit", hit.ID)
	has(t, a.Admin.Do("audit"), "snapshot", "eve", "read snapshot", "discard snapshot")
}

func TestAStopOutlastsItsHoldAndThenExpires(t *testing.T) {
	t.Parallel()
	a := startAtlas(t, fleettest.Config{CoordinatorArgs: []string{"--hold-limit", "500ms", "--snapshot-life", "4s"}}, 0)
	hit := a.take(a.Admin, 3, "router", route)
	equal(t, "a global of a side call", a.Admin.Print("main.served.v", "--hit", hit.ID, "--process", "ledger"), "1")
	has(t, a.Admin.Do("status"), "its stop was kept", hit.ID)
	rig.Until(t, "it expires", func() bool {
		time.Sleep(100 * time.Millisecond)
		return len(a.Segments(segment.Heaps)) == 0
	})
	a.Admin.Refused("has no snapshot", "goroutines", "--hit", hit.ID)
}

func TestARecordOfALargeHeapIsWhole(t *testing.T) {
	t.Parallel()
	a := startAtlas(t, fleettest.Config{AgentArgs: []string{"--snapshot-memory", "40MB"}}, 64)
	checkLargeRecord(t, a) // in forks
	a.replaceUnforkable(1, "router", 64)
	checkLargeRecord(t, a) // on the disk
}

func checkLargeRecord(t *testing.T, a atlas) {
	u := a.Admin
	hit := a.take(u, 9, "router", route, "--record", "3")
	equal(t, "the note", hit.Note, "")
	has(t, u.Do("stack", "--hit", hit.ID), "main.router", "main.front")
	equal(t, "a value near the request", u.Print("start.Next.Next.Miles[1]", "--hit", hit.ID), "121")
	equal(t, "a global", u.Print("len(main.ballast)", "--hit", hit.ID), "64")
	goroutines := u.Do("goroutines", "--hit", hit.ID)
	has(t, goroutines, "main.main")
	equal(t, "whether some goroutines were left out", strings.Contains(goroutines, "perhaps ended"), false)
	equal(t, "the last step's total", u.Print("total", "--hit", rig.Ask[api.StepList](u, "steps", "--hit", hit.ID).Steps[3].ID), "9")
	for i, step := range slices.Repeat(rig.Ask[api.StepList](u, "steps", "--hit", hit.ID).Steps, 4) {
		block, at := 4*i, 8000*i
		equal(t, "a far value", u.Print(fmt.Sprintf("main.ballast[%d][%d]", block, at), "--hit", step.ID), fmt.Sprint(block+at%7+1))
	}
}

var idleGoroutines = flag.Int("goroutines", 100_000, "how many idle goroutines each process of TestARequestIsKeptAmongManyGoroutines has")

func TestARequestIsKeptAmongManyGoroutines(t *testing.T) {
	t.Parallel()
	a := startCrowdedAtlas(t, fleettest.Config{AgentArgs: []string{"--snapshot-memory", "64MB"}}, 0, *idleGoroutines)
	u := a.Admin
	hit := awaitStored(u, a.take(u, 9, "router", route, "--snapshot"))
	equal(t, "the note", hit.Note, "")
	has(t, u.Do("stack", "--hit", hit.ID), "main.router", "main.ask", "main.front")
	has(t, u.Do("tree", "--hit", hit.ID), "main.ledger")
	equal(t, "whether some goroutines were left out", strings.Contains(u.Do("goroutines", "--hit", hit.ID), "perhaps ended"), false)
	equal(t, "a value near the request", u.Print("start.Next.Name", "--hit", hit.ID), `"c10"`)
	frames := rig.Ask[api.Stack](u, "stack", "--hit", hit.ID).Frames
	front := slices.IndexFunc(frames, func(f api.Frame) bool { return f.Function == "main.front" })
	equal(t, "a caller's value", u.Print("r.URL.RawQuery", "--hit", hit.ID, "--frame", fmt.Sprint(front)), `"from=c9"`)
	t.Logf("the fleet was held for %.0f ms", rig.Ask[api.SnapshotList](u, "snapshots").Snapshots[0].HeldMS)
	for i, host := range a.Hosts {
		peak := rig.Must(rig.Must(procfs.NewProc(rig.Must(host.AgentPID(t.Context())))).NewStatus()).VmHWM >> 20
		if t.Logf("agent %d had %d MiB at most", i, peak); peak > 64+100 {
			t.Errorf("that is far more than its memory for copies")
		}
	}
}

func TestASnapshotThatCannotBeStoredSaysSo(t *testing.T) {
	t.Parallel()
	a := startAtlas(t, fleettest.Config{CoordinatorArgs: []string{"--snapshot-disk", "64KB"}}, 0)
	u := a.Admin
	hit := awaitStored(u, a.take(u, 1, "router", route, "--snapshot"))
	has(t, hit.Note, "no snapshot was kept", "quota")
	for _, command := range []string{"steps", "goroutines"} {
		u.Refused("quota", command, "--hit", hit.ID)
	}
	has(t, u.Do("stack", "--hit", hit.ID), "quota", "main.router", "main.front")
	u.Do("break", "router", route)
	answer := a.ask(2)
	u.Wait()
	u.Refused("the fleet was not resumed", "continue", "--keep")
	equal(t, "the city", u.Print("start.Name"), `"c2"`)
	u.Finish()
	has(t, answer(), "9c2")
	rig.Until(t, "no host has a file left", func() bool { return len(a.Segments(segment.Heaps)) == 0 })
}

func TestAKilledSaveOrOpenLeavesNoMemory(t *testing.T) {
	t.Parallel()
	a := startAtlas(t, fleettest.Config{}, 0)
	hit, folder := a.take(a.Admin, 1, "router", route, "--snapshot"), t.TempDir()
	file := filepath.Join(folder, "bug.lull")
	for _, signal := range []syscall.Signal{syscall.SIGINT, syscall.SIGKILL} {
		save := a.Admin.Command(t.Context(), "save", "--hit", hit.ID, file)
		rig.Check(t, save.Start())
		must.Happen(t, "it has written a part", func() bool {
			return slices.ContainsFunc(openIn(save.Process.Pid, folder), func(fd string) bool {
				info, err := os.Stat(fd)
				return err == nil && info.Size() > 0
			}) || len(rig.Must(os.ReadDir(folder))) > 0
		})
		rig.Check(t, save.Process.Signal(signal))
		_ = save.Wait() // it may have finished first, and its file is then whole
		if _, err := os.Stat(file); err == nil {
			has(t, a.Admin.Do("open", file, "print", "start.Name"), `"c1"`)
			rig.Check(t, os.Remove(file))
		}
		equal(t, "the files left", fmt.Sprint(rig.Must(os.ReadDir(folder))), "[]")
	}

	a.Admin.Do("save", "--hit", hit.ID, file)
	open := a.Admin.Command(t.Context(), "open", file)
	open.Env = append(open.Environ(), "TMPDIR="+folder)
	input, output := rig.Must(open.StdinPipe()), rig.Must(open.StdoutPipe())
	rig.Check(t, open.Start())
	rig.Must(output.Read(make([]byte, 1)))
	unpacked := rig.Must(filepath.Glob(filepath.Join(folder, "*", "snapshots", "*")))
	_ = errors.Join(open.Process.Kill(), input.Close(), open.Wait())
	equal(t, "the files of snapshots", len(unpacked), 1)
	if _, err := os.Stat(unpacked[0]); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("the snapshot outlives `open` (%v)", err)
	}
}

// A record of many steps is under way when each daemon is killed.
func TestAFaultCostsOnlyTheSnapshot(t *testing.T) {
	t.Parallel()
	a := startAtlas(t, fleettest.Config{}, 0)
	u := a.Admin
	record := []string{"router", fmt.Sprint("main.go:", lineOf("// SURVEY")), "--record", "150", "--into"}
	for i, kill := range []func(api.Status){
		func(s api.Status) { rig.Check(t, syscall.Kill(s.Readers[0].PID, syscall.SIGKILL)) },
		func(api.Status) {
			a.Coordinator.Crash()
			rig.Check(t, a.Coordinator.Restart())
			rig.Must(a.Until(t.Context(), func(api.Status) bool { return true }))
		},
		func(api.Status) {
			rig.Check(t, syscall.Kill(rig.Must(a.Hosts[1].AgentPID(t.Context())), syscall.SIGKILL))
		},
	} {
		status := rig.Must(a.Until(t.Context(), func(s api.Status) bool { return len(s.Processes) == 3 && len(s.Readers) > 0 }))
		b := rig.Ask[api.Breakpoint](u, "break", record...)
		answer := a.ask(i)
		rig.Until(t, "its pause has begun", func() bool { return strings.Count(u.Do("audit"), " pause ") > i })
		kill(status)
		has(t, answer(), fmt.Sprint(3*i+3, "c", i))
		hits := awaitHits(u, b.ID)
		if hit := hits[0]; len(hits) > 1 || !hit.Kept && hit.Note == "" {
			t.Fatalf("after fault %d the hits are %+v", i, hits)
		} else if hit.Kept {
			equal(t, "the kind of a hit that is kept", hit.Kind, api.HitSnapshot)
			equal(t, "the city", u.Print("start.Name", "--hit", hit.ID), fmt.Sprintf(`"c%d"`, i))
		}
		rig.Until(t, "no file is left unfinished", func() bool {
			return len(a.drafts()) == 0
		})
	}
	equal(t, "the next snapshot's note", a.take(u, 4, "router", route, "--snapshot").Note, "")
	equal(t, "the steps with no fault", len(rig.Ask[api.StepList](u, "steps", "--hit", a.take(u, 5, record...).ID).Steps), 1+150)
}

func TestAStopIsKeptWithItsCallersOrNotAtAll(t *testing.T) {
	t.Parallel()
	a := startAtlas(t, fleettest.Config{Proxies: true}, 0)
	u := a.Admin
	u.Do("break", "router", route, "--times", "1")
	answer := a.ask(4)
	hit := u.Wait().ID
	has(t, u.Do("stack"), "main.router", "main.front")
	a.Network.CutCalls("h1") // the caller's host, whose clock stays in the pause
	u.Refused("front could not be copied", "continue", "--keep")
	equal(t, "the snapshots", len(rig.Ask[api.SnapshotList](u, "snapshots").Snapshots), 0)
	a.Network.Heal()
	rig.Must(a.Until(t.Context(), func(s api.Status) bool { return !s.Hosts[0].Silent }))
	equal(t, "the kept hit", rig.Ask[api.FleetState](u, "continue", "--keep").Kept.ID, hit)
	has(t, answer(), "15c4")
	has(t, u.Do("stack", "--hit", hit), "main.router", "main.front")
}
