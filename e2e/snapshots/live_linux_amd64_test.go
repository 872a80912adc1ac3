package snapshots

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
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
