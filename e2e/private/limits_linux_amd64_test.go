package private

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
)

// trying returns a what-if in which the request tries something that the real one did not.
func (f till) trying(name string) string {
	start, _ := f.snapshot("back", "try", "back", "/try?name="+name)
	return f.step(start, "set", "isReal = true").Hit.ID
}

func TestACopyReachesNothingAndEndsWithinItsLimits(t *testing.T) {
	t.Parallel()
	f := startTill(t, "--debug-main", "-buildmode=pie")
	for name, why := range map[string]string{
		"file": "at " + at("file") + " it opens a file", "command": "which a copy cannot do", "kill": "sends a signal", "exit": "ends the process",
		"dial": "opens a socket", "wait": "waits (chan receive)", "crash": "nobody recovers this",
		"spin": "a loop with no end", "hoard": "over 64 MiB", "recurse": "still running",
	} {
		f.Refused(why, "until", "back", at("tried"), "--hit", f.trying(name))
	}
	written := f.step(f.trying("journal"), "until", "back", at("tried")).Output
	if len(written) != 1 || written[0].Kind != api.OutputFile || filepath.Base(written[0].To) != "journal" || written[0].Text != "an entry\n" {
		t.Errorf("the output is %+v", written)
	}
	equal(t, "the journal", f.file("journal"), "")
	if _, err := os.Stat(filepath.Join(f.fleet.Dir, "escaped")); err == nil {
		t.Error("a copy has made a file")
	}
	equal(t, "the service's answer", f.get("back", "/try"), "-1")

	start := f.trying("spin")
	f.fleet.Invite("lou", api.RoleLook).Refused("snapshot", "next", "--hit", start)
}

func TestAPositionOutlivesItsReaderAndItsCoordinator(t *testing.T) {
	t.Parallel()
	f := startTill(t)
	start, _ := f.snapshot("back", "weigh", "front", "/buy?grams=20")
	at1 := f.step(f.step(start, "step").Hit.ID, "set", "grams = 30").Hit.ID
	at2 := f.step(f.step(at1, "until", "middle", at("tax")).Hit.ID, "next").Hit.ID
	read := func(run func(...string) string) string {
		return run("locals", "--hit", at1) + run("locals", "--hit", at2) + run("stepout", "--hit", at2, "--json") + run("back", "--hit", at2, "--json")
	}
	want := read(f.Do)
	has(t, want, "taxed = 192  (what-if)")
	file := filepath.Join(f.fleet.Dir, "bug.lull")
	has(t, f.Do("save", "--hit", at2, file), "opens at the snapshot") // which waits until the snapshot is stored
	f.Refused("takes that of its snapshot: "+start, "discard", "--hit", at2)

	for _, reader := range rig.Ask[api.Status](f.User, "status").Readers {
		rig.Check(t, syscall.Kill(reader.PID, syscall.SIGKILL))
	}
	equal(t, "after the reader, what is read", read(f.Do), want)
	rig.Check(t, f.fleet.Coordinator.Restart())
	rig.Until(t, "the coordinator is back", func() bool { _, err := f.Status(t.Context()); return err == nil })
	equal(t, "after the coordinator, what is read", read(f.Do), want)

	f.fleet.Close()
	stranger := fleettest.Client{Binary: f.Binary, Home: filepath.Join(f.fleet.Dir, "nowhere")}
	has(t, rig.Must(stranger.Run(t.Context(), "open", file, "print", "taxed", "--hit", at2)), "192")
	prompt := stranger.Command(t.Context(), "open", file)
	prompt.Stdin = strings.NewReader("next\nuntil --changes o.Cents\nnext\nback\nset total = 1000\nuntil middle " + at("tax") + "\nnext\nprint taxed\nstepout\nstepout\n")
	out, err := prompt.CombinedOutput()
	has(t, string(out), "Happened", "total = 140  (was 100)", "changes o.Cents from 0  (earlier) to 155", "What-if", "1100  (what-if)", "back would log to standard error:\n    priced 1000")
	rig.Check(t, err)
}
