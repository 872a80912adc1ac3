package frontend

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	delve "github.com/go-delve/delve/service/api"
	"github.com/go-delve/delve/service/rpc2"
	"github.com/google/go-dap"
	"github.com/modelcontextprotocol/go-sdk/mcp"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/fleettest"
)

const lastMessage = "the last message"

// awkwardHits returns hits that are not what was asked for, and the words that their user must be told.
func awkwardHits() (list api.HitList, words []string) {
	for i, hit := range []api.Hit{
		{Kind: api.HitLog, Note: "there was no time to read it"},
		{Kind: api.HitLog, Message: "7", Warning: "its condition may be false"},
		{Kind: api.HitUndecided, Note: "no reader could judge it"},
		{Kind: api.HitStop, LetGo: true, Note: "it gave way to a step"},
		{Kind: api.HitSnapshot, Kept: true, LetGo: true, Note: "a caller is missing"},
		{Kind: api.HitCapture, LetGo: true, Note: "its coordinator was lost"},
		{Kind: api.HitLog, Message: lastMessage},
	} {
		hit.ID, hit.Breakpoint, hit.Owner, hit.Process, hit.File, hit.Line = fmt.Sprint("abc-", i), 1, "ada", "app-1", "/build/main.go", 3
		list.Hits, words = append(list.Hits, hit), append(words, hit.Note+hit.Warning)
	}
	return list, words
}

// Each client sets a breakpoint, calls hit, and returns what reads all that it has told its user so far.
var hitsClients = map[string]func(t *testing.T, c *scripted, hit func()) (told func() string){
	"prompt": func(t *testing.T, c *scripted, hit func()) func() string {
		cmd := c.command("debug")
		cmd.Stdin = strings.NewReader("break app main.go:3\nwait\nwait\n") // the snapshot ends the first wait
		process := rig.Must(fleettest.Background(cmd, filepath.Join(c.dir, "prompt")))
		t.Cleanup(func() { fleettest.Stop(process) })
		rig.Until(t, "the breakpoint is set", c.isSet.Load)
		hit()
		return func() string { return c.read("prompt") }
	},
	"dap": func(_ *testing.T, c *scripted, hit func()) func() string {
		e, console := c.openEditor(), ""
		e.attach(object{})
		e.setBreakpoints("main.go", dap.SourceBreakpoint{Line: 3})
		request[*dap.ConfigurationDoneResponse](e, "configurationDone", nil)
		hit()
		return func() string {
			console += await[*dap.OutputEvent](e).Body.Output
			return console
		}
	},
	"dlv": func(_ *testing.T, c *scripted, hit func()) func() string {
		d, traced := c.connectDelve("app"), ""
		rig.Must(d.CreateBreakpoint(&delve.Breakpoint{File: "main.go", Line: 3, Tracepoint: true}))
		for hit(); !strings.Contains(traced, lastMessage); {
			traced += d.continueOnce().BreakpointInfo.Variables[0].SinglelineString()
		}
		d.Continue()
		return func() string { return traced + c.read("dlv.log") }
	},
	"mcp": func(_ *testing.T, c *scripted, hit func()) func() string {
		a := c.startCodingAgent()
		a.use("set_breakpoint", object{"group": "app", "location": "main.go:3"})
		hit()
		text := a.use("wait_for_hit", object{"breakpoint": 1})
		return func() string { return text }
	},
	"page": func(t *testing.T, c *scripted, hit func()) func() string {
		b := openBrowser(t)
		b.do(chromedp.Navigate("https://" + c.ticket.Address + "/#/hits"))
		b.enter("#ticket", c.ticket.String())
		hit()
		return func() string { return b.text("#hits") }
	},
}

func TestEveryClientTellsOfAwkwardHits(t *testing.T) {
	hits, words := awkwardHits()
	for name, begin := range hitsClients {
		t.Run(name, func(t *testing.T) {
			c := startScripted(t)
			told, text := begin(t, c, func() { c.list(hits) }), ""
			for _, word := range words {
				rig.Until(t, "it says: "+word, func() bool {
					if !strings.Contains(text, word) {
						text = told()
					}
					return strings.Contains(text, word)
				})
			}
		})
	}
}

func TestACodingAgentIsToldWhyItMayHaveNoHit(t *testing.T) {
	c := startScripted(t)
	a := c.startCodingAgent()
	a.use("set_breakpoint", object{"group": "app", "location": "main.go:3"})
	c.list(api.HitList{Incomplete: "the disk is full", Notes: []string{"h2 is silent"}})
	a.use("wait_for_hit", object{"breakpoint": 1, "seconds": 1}, "h2 is silent", "the disk is full", "No new hit")
}

func TestABreakpointWhoseReplyWasLostIsCleared(t *testing.T) {
	c := startScripted(t)
	c.losesReply.Store(true)
	e := c.openEditor()
	e.attach(object{})
	inOrder(t, e.setBreakpoints("main.go", dap.SourceBreakpoint{Line: 3})[0].Message, "the lead was lost")
	rig.Until(t, "it is cleared", func() bool { return !c.isSet.Load() })
}

func TestABreakpointThatACodingAgentCancelledIsCleared(t *testing.T) {
	c := startScripted(t)
	c.holdsReply.Store(true)
	a := c.startCodingAgent()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go func() { // the call ends only by its cancellation
		_, _ = a.CallTool(ctx, &mcp.CallToolParams{Name: "set_breakpoint", Arguments: object{"group": "app", "location": "main.go:3"}})
	}()
	rig.Until(t, "it is set", c.isSet.Load)
	cancel()
	rig.Until(t, "it is cleared", func() bool { return !c.isSet.Load() })
}

func TestACodingAgentGetsNoHitTwiceAfterARestore(t *testing.T) {
	c := startScripted(t)
	a := c.startCodingAgent()
	a.use("set_breakpoint", object{"group": "app", "location": "main.go:3"})
	before := api.Hit{ID: "abc-1", Kind: api.HitLog, Breakpoint: 1, Owner: "ada", Message: "before the restore"}
	after := api.Hit{ID: "abc-2", Kind: api.HitLog, Breakpoint: 1, Owner: "ada", Message: "after the restore"}
	c.list(api.HitList{Hits: []api.Hit{before}})
	a.use("wait_for_hit", object{"breakpoint": 1}, before.Message)
	c.list(api.HitList{Hits: []api.Hit{before, before, after}, Restarted: true}) // the page past the agent's cursor has both
	equal(t, "whether the first comes again", strings.Contains(a.use("wait_for_hit", object{"breakpoint": 1}, after.Message), before.Message), false)
}

// Two services were built in one folder, and the outer one has sent a message and moved on.
func TestDelvesFullStackHasEachServicesFrameAndFile(t *testing.T) {
	c := startScripted(t)
	var stack api.Stack
	var files []string
	for _, name := range []string{"back", "front"} {
		text := "package main\nfunc " + name + "() {\nprintln()\n}\n"
		rig.Check(t, os.Mkdir(filepath.Join(c.dir, name), 0o700))
		files = append(files, c.write(name+"/main.go", text))
		stack.Frames = append(stack.Frames, api.Frame{Process: name, Function: "main." + name, File: "/build/main.go", Line: 3, SourceSum: api.SourceSum(text)})
	}
	always(c, api.GetStack, stack)
	serve(c, api.GetLocals, func(_ context.Context, request api.LocalsRequest) (list api.VariableList, err error) {
		if request.Frame > 0 {
			err = rpc.Errorf(rpc.Conflict, "it has moved on")
		}
		return list, err
	})
	cmd := c.command("dlv", "--listen", "127.0.0.1:0")
	cmd.Dir = c.dir
	defer fleettest.Stop(rig.Must(fleettest.Background(cmd, filepath.Join(c.dir, "dlv.log"))))
	address := regexp.MustCompile(`127\.0\.0\.1:\d+`)
	rig.Until(t, "it listens", func() bool { return address.MatchString(c.read("dlv.log")) })
	d := delver{rpc2.NewClient(address.FindString(c.read("dlv.log"))), t}
	rig.Must(d.CreateBreakpoint(&delve.Breakpoint{File: files[0], Line: 3}))
	c.list(api.HitList{Hits: []api.Hit{{ID: "abc-1", Kind: api.HitSnapshot, Breakpoint: 1, Owner: "ada"}}})
	d.continueOnce()
	frames := rig.Must(d.Stacktrace(-1, 50, 0, 0, nil))
	if got := frames[0].File + " " + frames[len(frames)-1].File; got != strings.Join(files, " ") {
		t.Errorf("the files are %s", got)
	}
	frames, err := d.Stacktrace(-1, 50, 0, 0, &delve.LoadConfig{})
	rig.Check(t, err)
	inOrder(t, frames[len(frames)-1].Locals[0].Unreadable, "it has moved on")
}
