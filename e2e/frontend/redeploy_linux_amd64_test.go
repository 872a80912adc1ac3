package frontend

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/google/go-dap"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
)

const ticker = `package main

import "time"

func main() {
	for n := 0; ; n++ {
		println("weigh", n)
		println("price", n)
		time.Sleep(20 * time.Millisecond)
	}
}
`

func TestSourceOfAPlainBuildIsMarkedAsUnchecked(t *testing.T) {
	const mark = "main.go cannot be checked against this build"
	fleet := rig.Start(t, fleettest.Config{Hosts: 1})
	u := user{fleet.Admin, rig.Dir(t)}
	u.write("go.mod", "module ticker\n")
	file, program := u.write("main.go", ticker), filepath.Join(u.dir, "plain")
	build := exec.Command("go", "build", "-buildvcs=false", "-o", program)
	build.Dir, build.Stderr = u.dir, os.Stderr
	rig.Check(t, build.Run())
	rig.Must(fleet.Hosts[0].Launch("ticker", "plain", program))
	rig.Until(t, "it joins", func() bool { return strings.Contains(u.Do("status", "--json"), `"plain"`) })
	u.write("main.go", strings.Replace(ticker, "weigh", "scale", 1))

	e := u.openEditor()
	e.attach(object{})
	e.setBreakpoints(file, dap.SourceBreakpoint{Line: 8})
	request[*dap.ConfigurationDoneResponse](e, "configurationDone", nil)
	await[*dap.StoppedEvent](e)
	inOrder(t, e.frames()[0].Source.Origin, mark)
	inOrder(t, u.Do("list"), mark, "scale")
}

// The source is edited under a running service, and then deployed beside it.
func TestSourceThatHasChangedSinceItsBuild(t *testing.T) {
	const priceLine = 8
	fleet := rig.Start(t, fleettest.Config{Hosts: 1})
	u := user{fleet.Admin, rig.Dir(t)}
	u.write("go.mod", "module ticker\n")
	deploy := func(name, text string) string {
		file, program := u.write("main.go", text), filepath.Join(u.dir, name)
		build := exec.Command(rig.Lull(), "build", "-buildvcs=false", "-o", program)
		build.Dir, build.Stderr = u.dir, os.Stderr
		rig.Check(t, build.Run())
		rig.Must(fleet.Hosts[0].Launch("ticker", name, program))
		rig.Until(t, name+" joins", func() bool { return strings.Contains(u.Do("status", "--json"), `"`+name+`"`) })
		return file
	}
	file := deploy("old", ticker)
	edited := strings.Replace(ticker, "\n", "\n// one\n// two\n", 1)
	u.write("main.go", edited)

	e := u.openEditor()
	e.attach(object{})
	set := e.setBreakpoints(file, dap.SourceBreakpoint{Line: priceLine + 2})[0]
	equal(t, "the line in the editor", set.Line, priceLine+2)
	inOrder(t, set.Message, "your copy of main.go is not the one that was built")
	request[*dap.ConfigurationDoneResponse](e, "configurationDone", nil)
	await[*dap.StoppedEvent](e)
	top := e.frames()[0]
	equal(t, "the line in the build", top.Line, priceLine)
	inOrder(t, top.Source.Origin, "main.go has changed since the program was built")
	_, stdout, stderr := u.try("", "list")
	inOrder(t, stdout+stderr, "main.go has changed since the program was built")
	inOrder(t, rig.Must(api.GetSource.Call(t.Context(), u.API(), api.SourceRequest{Process: "old", File: file})).Notice, "has changed")
	e.setBreakpoints(file)
	request[*dap.ContinueResponse](e, "continue", object{"threadId": 1})

	u.Do("break", "ticker", fmt.Sprint("main.go:", priceLine), "--log", "{n}")
	deploy("new", edited)
	deploy("rewritten", strings.Replace(edited, "price", "cost", 1))
	rig.Until(t, "the new build has a hit", func() bool { return strings.Contains(u.Do("hits"), " new ") })
	for _, hit := range rig.Ask[api.HitList](u.User, "hits").Hits {
		equal(t, "the line of a hit in "+hit.Process, hit.Line, map[string]int{"old": priceLine, "new": priceLine + 2}[hit.Process])
	}
	rig.Until(t, "the third build is named", func() bool { return strings.Contains(u.Do("breakpoints"), "was changed or removed") })
}

func TestOldHitIsComparedWithItsOwnBuild(t *testing.T) {
	fleet := rig.Start(t, fleettest.Config{Hosts: 1})
	u := user{fleet.Admin, rig.Dir(t)}
	u.write("go.mod", "module ticker\n")
	members := func() int { return len(rig.Ask[api.Status](u.User, "status").Processes) }
	deploy := func(text string) *fleettest.Process {
		u.write("main.go", text)
		program := filepath.Join(rig.Dir(t), "ticker")
		build := exec.Command("go", "build", "-buildvcs=false", "-o", program)
		build.Dir, build.Stderr = u.dir, os.Stderr
		rig.Check(t, build.Run())
		process := rig.Must(fleet.Hosts[0].Launch("ticker", "ticker", program))
		rig.Until(t, "it joins", func() bool { return members() == 1 })
		return process
	}
	old := deploy(ticker)
	u.Do("break", "ticker", "main.go:8", "--capture", "--times", "1")
	var hits []api.Hit
	rig.Until(t, "a hit", func() bool { hits = rig.Ask[api.HitList](u.User, "hits").Hits; return len(hits) > 0 })
	u.Do("stack", "--hit", hits[0].ID)
	fleettest.Stop(old)
	rig.Until(t, "it leaves", func() bool { return members() == 0 })
	deploy(strings.Replace(ticker, "func main", "func refund() {\n\tprintln(1)\n\tprintln(2)\n}\n\nfunc init() { refund() }\n\nfunc main", 1))
	_, stdout, stderr := u.try("", "list", "--hit", hits[0].ID)
	inOrder(t, stdout+stderr, "main.go has changed since the program was built")
}

func TestAnEditorOpensTheRightOneOfTwoServicesBuiltInOneFolder(t *testing.T) {
	t.Parallel()
	fleet := rig.Start(t, fleettest.Config{Hosts: 1})
	u := user{fleet.Admin, rig.Dir(t)}
	files, app := map[string]string{}, filepath.Join(u.dir, "app")
	for _, name := range []string{"pricing", "orders"} {
		checkout, program := filepath.Join(u.dir, name), filepath.Join(u.dir, name+".bin")
		rig.Check(t, os.Mkdir(app, 0o700))
		u.write("app/go.mod", "module "+name+"\n")
		u.write("app/main.go", strings.Replace(ticker, "price", name, 1))
		build := exec.Command(rig.Lull(), "build", "-buildvcs=false", "-o", program)
		build.Dir, build.Stderr = app, os.Stderr
		rig.Check(t, build.Run())
		rig.Check(t, os.Rename(app, checkout))
		files[name] = filepath.Join(checkout, "main.go")
		rig.Must(fleet.Hosts[0].Launch(name, name, program))
	}
	rig.Must(fleet.Until(t.Context(), func(s api.Status) bool { return len(s.Processes) == len(files) }))

	e := u.openEditor()
	e.attach(object{})
	e.setBreakpoints(files["pricing"], dap.SourceBreakpoint{Line: 8, Condition: "n < 0"})
	e.setBreakpoints(files["orders"], dap.SourceBreakpoint{Line: 8})
	request[*dap.ConfigurationDoneResponse](e, "configurationDone", nil)
	await[*dap.StoppedEvent](e)
	equal(t, "the file of the stop", e.frames()[0].Source.Path, files["orders"])
}
