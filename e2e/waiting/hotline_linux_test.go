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
	rig.Until(t, "a scan sees under a third of its time", func() bool { // its waits for a core are not erased
		time.Sleep(500 * time.Millisecond) // so that each scan is a burst of its own
		began := time.Now()
		return scan() < time.Since(began)/3
	})
}
