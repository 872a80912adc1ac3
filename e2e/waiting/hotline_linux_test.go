package waiting

import (
	"bufio"
	"fmt"
	"testing"
	"time"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/fleettest"
)

func TestALoopDoesNotSeeTheTimeOfItsFalseConditions(t *testing.T) {
	f := rig.Start(t, fleettest.Config{Hosts: 1})
	scanner := f.Hosts[0].Command(t.Context(), "run", "--group", "scanner", "--", rig.Program(rig.Lull(), "e2e/waiting/testdata/scanner"))
	in, out := rig.Must(scanner.StdinPipe()), bufio.NewScanner(rig.Must(scanner.StdoutPipe()))
	rig.Check(t, scanner.Start())
	defer func() { _, _ = in.Close(), scanner.Wait() }()
	scan := func() time.Duration {
		rig.Must(fmt.Fprintln(in))
		out.Scan()
		return rig.Must(time.ParseDuration(out.Text()))
	}
	scan()
	f.Admin.Do("break", "scanner", "main.visit", "--if", "row < 0")
	var seen, real time.Duration
	for range 4 {
		began := time.Now()
		seen += scan()
		real += time.Since(began)
		time.Sleep(500 * time.Millisecond) // so that each scan is a burst of its own
	}
	if t.Logf("it saw %v of %v", seen, real); seen > real*3/4 {
		t.Error("that is too much")
	}
}
