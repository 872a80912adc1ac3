package snapshots

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
	"lull.example/lull/internal/segment"
)

// takeAttic returns a snapshot of that program, which has 32 MiB of garbage.
func takeAttic(t *testing.T, bulkMegabytes int, agentArgs ...string) (rig.User, api.Hit) {
	f := rig.Start(t, fleettest.Config{Hosts: 1, AgentArgs: agentArgs})
	program := rig.Program(rig.Lull(), "e2e/snapshots/testdata/attic", "--debug-main")
	b := rig.Ask[api.Breakpoint](f.Admin, "break", "attic", "main.visit", "--snapshot")
	rig.Must(f.Hosts[0].Launch("attic", "attic", program, fmt.Sprint(bulkMegabytes)))
	return f.Admin, awaitStored(f.Admin, awaitHits(f.Admin, b.ID)[0])
}

func TestASnapshotHasAllThatLivesAndNoGarbage(t *testing.T) {
	t.Parallel()
	u, hit := takeAttic(t, 0)
	equal(t, "the note", hit.Note, "")
	for expr, want := range map[string]string{
		"own.Last":   "8",
		"*own.Label": `"box 8"`,
		`*main.byName["three"].(*main.box).Label`: `"box 3"`,
		"*main.inner":                                    "4",
		"*main.sparse[131071].Label":                     `"box 5"`,
		"main.sparse[0] == nil":                          "true",
		"(*main.box)(*(*uintptr)(main.weakling.u)).Last": "6",
		"(*main.box)(main.address).Last":                 "7",
		"main.chain.Next.Next.Value":                     "99997",
		"*(*(**main.box)(main.queued.buf)).Label":        `"box 2"`,
	} {
		equal(t, expr, u.Print(expr, "--hit", hit.ID), want)
	}
	isHold := func(f api.Frame) bool { return f.Function == "main.hold" }
	stacks := rig.Ask[api.GoroutineList](u, "goroutines", "--hit", hit.ID).Stacks
	holder := stacks[slices.IndexFunc(stacks, func(s api.GoroutineStack) bool { return slices.ContainsFunc(s.Frames, isHold) })]
	equal(t, "what only a sleeping goroutine has", u.Print("*held.Label", "--hit", hit.ID, "--process", "attic",
		"--goroutine", fmt.Sprint(holder.Members[0].IDs[0]), "--frame", fmt.Sprint(slices.IndexFunc(holder.Frames, isHold))), `"box 1"`)

	dead, err := u.Run(t.Context(), "print", "(*main.box)(^main.hidden).Last", "--hit", hit.ID)
	has(t, fmt.Sprint(dead, err), "not captured")
	if size := rig.Ask[api.SnapshotList](u, "snapshots").Snapshots[0].Bytes; size > 4<<20 {
		t.Errorf("the snapshot takes %d bytes", size)
	}
}

// The chain was made after the bulk, and is far longer than a search by pointers goes.
func TestAProcessThatIsLargerThanItsHostsMemoryForCopiesIsWhole(t *testing.T) {
	t.Parallel()
	u, hit := takeAttic(t, 96, "--snapshot-memory", "64MB")
	equal(t, "the note", hit.Note, "")
	equal(t, "the bulk", u.Print("len(main.bulk[95][900000:900008]) + int(main.bulk[95][900000]) < 300", "--hit", hit.ID), "true")
	equal(t, "a value of the request", u.Print("*own.Label", "--hit", hit.ID), `"box 8"`)
	at := "main.chain"
	for hop := 1; hop <= 20; hop++ {
		next := u.Print("uintptr(unsafe.Pointer("+at+strings.Repeat(".Next", 200)+"))", "--hit", hit.ID)
		at = fmt.Sprintf("(*main.link)(%s)", next)
		equal(t, "a link", u.Print(at+".Value", "--hit", hit.ID), strconv.Itoa(99_999-200*hop))
	}
}

// A snapshot shares what has not changed with its process's last one.
func TestASnapshotOutlivesDamageToTheOneBeforeAndItsRemoval(t *testing.T) {
	t.Parallel()
	u, first := takeAttic(t, 8)
	read := func(hit api.Hit) (values []string) {
		for block := range 8 {
			values = append(values, u.Print(fmt.Sprintf("[4][]byte{main.bulk[%d][0:8], main.bulk[%[1]d][300000:300008], main.bulk[%[1]d][600000:600008], main.bulk[%[1]d][900000:900008]}", block), "--hit", hit.ID))
		}
		return values
	}
	take := func() api.Hit {
		return awaitStored(u, awaitHits(u, rig.Ask[api.Breakpoint](u, "break", "attic", "main.visit", "--snapshot").ID)[0])
	}
	want := read(first)
	file := rig.Must(os.OpenFile(rig.Must(filepath.Glob(filepath.Join(u.Home, "..", "*", "agent-segments", fmt.Sprintf("%02x*", segment.Heaps))))[0], os.O_WRONLY, 0))
	rig.Must(file.WriteAt(make([]byte, 3<<20), 3<<20))
	rig.Check(t, file.Close())
	second := take()
	compare(t, "after damage to the first", read(second), want)
	third := take()
	u.Do("discard", "--hit", first.ID)
	u.Do("discard", "--hit", second.ID)
	compare(t, "once the earlier ones are gone", read(third), want)
	u.Do("discard", "--hit", third.ID)
	compare(t, "with none before it", read(take()), want)
}

func TestALaterSnapshotStoresOnlyWhatHasChanged(t *testing.T) {
	t.Parallel()
	u, first := takeAttic(t, 8)
	const far = "main.bulk[7][900000:900008]"
	second := awaitStored(u, awaitHits(u, rig.Ask[api.Breakpoint](u, "break", "attic", "main.visit", "--snapshot").ID)[0])
	equal(t, "a value that has not changed", u.Print(far, "--hit", second.ID), u.Print(far, "--hit", first.ID))
	if list := rig.Ask[api.SnapshotList](u, "snapshots").Snapshots; list[0].Bytes < 8<<20 || list[1].Bytes > 256<<10 {
		t.Errorf("the first takes %d bytes, and the second %d", list[0].Bytes, list[1].Bytes)
	}
}

func TestARequestsOwnMemoryGivesItsStackAndStepsOnceTheHeapsHaveGone(t *testing.T) {
	t.Parallel()
	for _, way := range []string{"--pause", "--pause=false"} {
		a := startAtlas(t, fleettest.Config{CoordinatorArgs: []string{"--heap-life", "1s"}}, 8)
		u := a.Admin
		hit := awaitStored(u, a.take(u, 7, "router", route, "--snapshot", way))
		rig.Until(t, "its heaps have gone", func() bool {
			return strings.Contains(rig.Ask[api.SnapshotList](u, "snapshots").Snapshots[0].Hit.Note, "heaps expired")
		})
		has(t, u.Do("stack", "--hit", hit.ID), "main.router", "main.ask", "main.front")
		has(t, u.Do("tree", "--hit", hit.ID), "main.ledger")
		equal(t, "a value near the request", u.Print("start.Next.Next.Miles[1]", "--hit", hit.ID), "81")
		equal(t, "a caller's value", u.Print("r.URL.RawQuery", "--hit", hit.ID, "--frame", frontFrame(u, hit.ID)), `"from=c7"`)
		far, err := u.Run(t.Context(), "print", "main.ballast[5][70000]", "--hit", hit.ID)
		has(t, fmt.Sprint(far, err), "not captured")
		checkSteps(u, hit)
	}
}
