package inspect

import (
	"bufio"
	"errors"
	"flag"
	"maps"
	"net"
	"net/rpc/jsonrpc"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/must"
	recorded "lull.example/lull/internal/truth/recorder"
)

var oracleDelve = flag.String("oracle.dlv", "", "the path of dlv, to put the same questions to it")

// A delveCall is one method of Delve's JSON API.
type delveCall func(method string, in map[string]any, out any) error

// checkDelve scores Delve on the same binary, at the lines where its own breakpoints have the right number of hits.
func (r *trial) checkDelve() {
	socket := filepath.Join(must.Get(os.MkdirTemp("", "dlv")), "s")
	defer os.RemoveAll(filepath.Dir(socket))
	dlv := exec.Command(*oracleDelve, "exec", "--headless", "--check-go-version=false", "--listen=unix:"+socket, "-r", "stdin:/dev/null", r.binary)
	settings := filepath.Join(filepath.Dir(socket), "go", "telemetry")
	must.Succeed(r.T, errors.Join(os.MkdirAll(settings, 0o700), os.WriteFile(filepath.Join(settings, "mode"), []byte("off"), 0o600)))
	dlv.Env = append(os.Environ(), "XDG_CONFIG_HOME="+filepath.Dir(socket))
	out := must.Get(dlv.StdoutPipe())
	must.Succeed(r.T, dlv.Start())
	must.Get(bufio.NewReader(out).ReadString('\n')) // it is listening
	client := jsonrpc.NewClient(must.Get(net.Dial("unix", socket)))
	call := func(method string, in map[string]any, out any) error {
		return client.Call("RPCServer."+method, in, out)
	}
	defer func() {
		_ = call("Detach", map[string]any{"Kill": true}, new(any))
		_ = client.Close()
		_ = dlv.Wait()
	}()
	sites := map[int]int{} // by breakpoint
	for _, site := range r.exact {
		var made struct{ Breakpoint struct{ ID int } }
		at := map[string]any{"file": filepath.Join(r.dir, r.Sites[site].File), "line": r.Sites[site].Line}
		if call("CreateBreakpoint", map[string]any{"Breakpoint": at}, &made) == nil {
			sites[made.Breakpoint.ID] = site
		}
	}
	hits, findings := map[int]int{}, map[int][]finding{}
	for {
		var stop struct {
			State struct {
				CurrentThread *struct{ Breakpoint *struct{ ID int } }
			}
		}
		if call("Command", map[string]any{"name": "continue"}, &stop) != nil || stop.State.CurrentThread == nil || stop.State.CurrentThread.Breakpoint == nil {
			break
		}
		site := sites[stop.State.CurrentThread.Breakpoint.ID]
		if hits[site]++; hits[site] <= len(r.stepsOf[site]) {
			findings[site] = append(findings[site], r.askDelve(call, r.Steps[r.stepsOf[site][hits[site]-1]])...)
		}
	}
	for site, list := range findings {
		for i := 0; i < len(list) && hits[site] == len(r.stepsOf[site]); i++ {
			r.board.add(r.build+": Delve, "+list[i].question, list[i].verdicts)
		}
	}
}

func (r *trial) askDelve(call delveCall, step recorded.Step) (findings []finding) {
	var stack struct {
		Locations []struct {
			File string
			Line int
		}
	}
	if step.Frames == nil || call("Stacktrace", map[string]any{"Id": -1, "Depth": 20}, &stack) != nil {
		return nil
	}
	var frames []api.Frame
	for i, at := range stack.Locations {
		frames = append(frames, api.Frame{File: at.File, Line: at.Line, Place: api.Place{Depth: i}})
	}
	for index, frame := range r.match(step, frames) {
		byVariable := map[string]verdicts{}
		for _, want := range step.Frames[index].Values {
			var got struct {
				Variable struct{ Value, Unreadable string }
			}
			scope := map[string]any{"GoroutineID": -1, "Frame": frame.Place.Depth}
			err := call("Eval", map[string]any{"Scope": scope, "Expr": want.Expr, "Cfg": map[string]any{"MaxStringLen": 100}}, &got)
			switch v, known := byVariable[want.Variable]; {
			case v.wrong > 0:
			case err != nil || got.Variable.Unreadable != "":
				byVariable[want.Variable] = verdicts{refused: 1}
			case !sameValue(got.Variable.Value, want.Text) && strconv.Quote(got.Variable.Value) != want.Text:
				byVariable[want.Variable] = verdicts{wrong: 1}
			case !known:
				byVariable[want.Variable] = verdicts{right: 1}
			}
		}
		for _, name := range slices.Sorted(maps.Keys(byVariable)) {
			findings = append(findings, finding{question: frameKind(index), verdicts: byVariable[name]})
		}
	}
	return findings
}
