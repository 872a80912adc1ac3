package dap

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	protocol "github.com/google/go-dap"

	"lull.example/lull/internal/front/client"
	"lull.example/lull/internal/reader/source"
)

// An editor names a breakpoint only by its line, and an edit gives that number to another statement.

// readSource returns an editor's file, if that is on this machine.
func readSource(path string) (text string, ok bool) {
	if !filepath.IsAbs(path) || !client.IsSource(path) {
		return "", false
	}
	data, err := os.ReadFile(path)
	return string(data), err == nil
}

// followEdit numbers a file's breakpoints by its new text, so that they can be compared with what the editor asks for.
func (a *adapter) followEdit(key, text string) {
	last := a.texts[key]
	if a.texts[key] = text; last == text || len(a.breakpoints[key]) == 0 {
		return
	}
	before, after := source.DigestOf(last), source.DigestOf(text)
	for _, b := range a.breakpoints[key] {
		colon := strings.LastIndexByte(b.spec.Location, ':')
		asked, _ := strconv.Atoi(b.spec.Location[colon+1:]) // setBreakpoints wrote it
		asked, shown := after.LineOf(before.StatementOn(asked)), after.LineOf(before.StatementOn(a.fromEditor(b.view.Line)))
		if b.astray = b.astray || asked == 0 || shown == 0; !b.astray {
			b.spec.Location, b.view.Line = fmt.Sprintf("%s:%d", b.spec.Location[:colon], asked), a.toEditor(shown)
		}
	}
}

// refuseEdited answers for a file that has been edited where the adapter cannot read it.
func (a *adapter) refuseEdited(ctx context.Context, key string, asked []protocol.SourceBreakpoint) (any, error) {
	const why = "the file has been edited, and `lull dap` cannot read it to find the statement; set it again once the service is built from this file"
	views := []protocol.Breakpoint{}
	for _, b := range asked {
		views = append(views, protocol.Breakpoint{Id: a.newID(), Line: b.Line, Message: why})
		a.sayf("Breakpoint on line %d: %s", a.fromEditor(b.Line), why)
	}
	for _, b := range a.breakpoints[key] {
		b.astray = true
	}
	_, err := a.replace(ctx, key, nil)
	return protocol.SetBreakpointsResponseBody{Breakpoints: views}, err
}
