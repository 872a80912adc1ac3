package frontend

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	delve "github.com/go-delve/delve/service/api"
	"github.com/google/go-dap"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
)

// buildInApp builds a module in the same folder as all others, as a Dockerfile does. Its source then moves to a folder of the given name.
func (u user) buildInApp(folder, module, text string) (program string) {
	app := filepath.Join(u.dir, "app")
	rig.Check(u.T, os.Mkdir(app, 0o700))
	u.write("app/go.mod", "module "+module+"\n")
	u.write("app/main.go", text)
	program = filepath.Join(u.dir, folder+".bin")
	build := exec.Command(rig.Lull(), "build", "-buildvcs=false", "-o", program)
	build.Dir, build.Stderr = app, os.Stderr
	rig.Check(u.T, build.Run())
	rig.Check(u.T, os.Rename(app, filepath.Join(u.dir, folder)))
	return program
}

// startNamesakes runs pricing and orders, whose folders are not named as their modules are.
func startNamesakes(t *testing.T) user {
	fleet := rig.Start(t, fleettest.Config{Hosts: 1})
	u := user{fleet.Admin, rig.Dir(t)}
	for _, name := range []string{"pricing", "orders"} {
		text := strings.Replace(ticker, `println("price", n)`, name+"(n)", 1) + "\n//go:noinline\nfunc " + name + "(n int) { println(n) }\n"
		rig.Must(fleet.Hosts[0].Launch(name, name, u.buildInApp(name+"-src", "example.com/"+name, text)))
	}
	rig.Must(fleet.Until(t.Context(), func(s api.Status) bool { return len(s.Processes) == 2 }))
	return u
}

func TestAShortPathMeansOnlyTheModuleThatHasIt(t *testing.T) {
	t.Parallel()
	u := startNamesakes(t)
	for _, location := range []string{"example.com/orders/main.go:8", "orders/main.go:8", "orders-src/main.go:8"} {
		cmd := u.command("break", "*", location, "--capture", "--if", "n < 0")
		cmd.Dir = u.dir
		inOrder(t, string(rig.Must(cmd.Output())), "armed in 1 process")
	}
	u.fails([]string{"break", "pricing", "nosuch/main.go:8"}, "has no file nosuch/main.go")
}

func TestEditorsOpenTheFileOfAServiceThatHasNoBreakpointInIt(t *testing.T) {
	t.Parallel()
	u := startNamesakes(t)
	pricing, orders := filepath.Join(u.dir, "pricing-src", "main.go"), filepath.Join(u.dir, "orders-src", "main.go")
	e := u.openEditor()
	e.attach(object{})
	e.setBreakpoints(pricing, dap.SourceBreakpoint{Line: 8, Condition: "n < 0"})
	request[*dap.ConfigurationDoneResponse](e, "configurationDone", nil)
	e.enter("break orders main.go:8 --times 1")
	await[*dap.StoppedEvent](e)
	equal(t, "the editor's file", e.frames()[0].Source.Path, orders)
	request[*dap.DisconnectResponse](e, "disconnect", nil)

	d := u.connectDelve(api.AnyGroup)
	rig.Must(d.CreateBreakpoint(&delve.Breakpoint{File: pricing, Line: 8, Cond: "n < 0"}))
	rig.Must(d.CreateBreakpoint(&delve.Breakpoint{FunctionName: "main.orders"}))
	equal(t, "the file of Delve's client", d.continueOnce().File, orders)
}

func TestALineIsThatOfTheStoppedBuild(t *testing.T) {
	t.Parallel()
	const text = `package main

import "time"
%s
func main() {
	for {
		%s()
		println("weigh")
		println("price")
		println("pack")
		println("ship")
		time.Sleep(20 * time.Millisecond)
	}
}

//go:noinline
func %[2]s() { time.Sleep(%s) }
`
	fleet := rig.Start(t, fleettest.Config{Hosts: 1})
	u := user{fleet.Admin, rig.Dir(t)}
	rig.Must(fleet.Hosts[0].Launch("shop", "a", u.buildInApp("old", "shop", fmt.Sprintf(text, "", "former", "time.Hour"))))
	rig.Must(fleet.Hosts[0].Launch("shop", "b", u.buildInApp("new", "shop", fmt.Sprintf(text, "\n// One.\n// Two.", "latter", "0"))))
	rig.Check(t, os.Rename(filepath.Join(u.dir, "new"), filepath.Join(u.dir, "app"))) // where the prompt finds the source
	rig.Must(fleet.Until(t.Context(), func(s api.Status) bool { return len(s.Processes) == 2 }))
	for _, command := range []string{"until shop main.go:11", "until 11", "break 11 --times 1\ncontinue"} {
		code, out, errs := u.try("break shop main.latter\nwait\nclearall\nstepout\n"+command+"\n", "debug")
		if shown := out[strings.LastIndex(out, "=>")+1:]; code != 0 || !strings.Contains(strings.SplitN(shown, "\n", 2)[0], `"price"`) {
			t.Errorf("%s did not end on line 11:\n%s%s", command, out, errs)
		}
	}
}
