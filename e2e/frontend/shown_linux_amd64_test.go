package frontend

import (
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"testing"

	"github.com/google/go-dap"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/fleettest"
)

// replaceStop ends the stop on show behind its client's back, and stops another request.
func (s shop) replaceStop(quantity int) (price func() string) {
	s.Do("continue")
	price = s.order(quantity)
	s.Wait()
	return price
}

func TestAPipedPromptActsOnlyOnTheStopThatItShowed(t *testing.T) {
	s := startShop(t)
	cmd := s.command("debug")
	in := rig.Must(cmd.StdinPipe())
	defer fleettest.Stop(rig.Must(fleettest.Background(cmd, filepath.Join(s.dir, "prompt"))))
	enter := func(lines string) string {
		before := len(s.read("prompt"))
		rig.Must(io.WriteString(in, lines+"\nsentinel\n"))
		rig.Until(t, "the prompt has run "+lines, func() bool { return strings.Contains(s.read("prompt")[before:], "sentinel") })
		return s.read("prompt")[before:]
	}
	enter("break pricing " + quoteLocation)
	first := s.order(6)
	inOrder(t, enter("wait\nprint cents"), "42")
	second := s.replaceStop(2)
	for _, command := range []string{"set cents = 1", "print cents", "locals", "stack", "next", "keep"} {
		inOrder(t, fmt.Sprintln(command, enter(command)), "has ended")
	}
	inOrder(t, enter("resume\nprint cents\nset cents = 20\nnext 2\nresume"), "// QUOTE", "14", "cents = 20", "Stepped", "Stepped")
	equal(t, "the prices", first()+" "+second(), "43 21")
}

func TestTheConsoleTakesAFramesNumber(t *testing.T) {
	d := startDepot(t, fleettest.Config{Hosts: 1})
	e := d.openEditor()
	d.stopAt(e, "SCALE", object{})
	enter := func(line string) string {
		return request[*dap.EvaluateResponse](e, "evaluate", object{"expression": line, "context": "repl"}).Body.Result
	}
	equal(t, "the caller's variable", enter("frame 1 print len(s.Counts)"), "12000")
	inOrder(t, enter("up"), "main.ship")
}

func TestABreakpointsNumberBeginsAtOne(t *testing.T) {
	s := startShop(t)
	for _, command := range []string{"clear", "enable", "disable"} {
		code, _, _ := s.try("", command, "--", "-1")
		equal(t, "the exit code of "+command, code, 2)
	}
}
