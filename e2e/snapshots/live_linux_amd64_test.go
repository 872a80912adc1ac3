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
func TestALargeProcessFillsItsBudgetWithSmallObjectsFirst(t *testing.T) {
	t.Parallel()
	u, hit := takeAttic(t, 96, "--snapshot-memory", "64MB")
	has(t, hit.Note, "only the 56.0 MiB")
	equal(t, "a value of the request", u.Print("*own.Label", "--hit", hit.ID), `"box 8"`)
	at := "main.chain"
	for hop := 1; hop <= 20; hop++ {
		next := u.Print("uintptr(unsafe.Pointer("+at+strings.Repeat(".Next", 200)+"))", "--hit", hit.ID)
		at = fmt.Sprintf("(*main.link)(%s)", next)
		equal(t, "a link", u.Print(at+".Value", "--hit", hit.ID), strconv.Itoa(99_999-200*hop))
	}
}

// A snapshot takes the chunks that have not changed from its process's last one.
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
