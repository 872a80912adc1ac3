package dap

import (
	"context"
	"go/parser"
	"regexp"
	"slices"
	"strings"

	protocol "github.com/google/go-dap"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/front/prompt"
)

// The debug console takes both expressions and the prompt's commands.

// A driver is how the console's commands let the fleet run.
type driver struct{ *adapter }

func (d driver) Step(ctx context.Context, request api.StepRequest, count int) error {
	err := d.beginSteps(ctx, request, count)
	if err == nil && d.stepping != nil { // unlike a step's response, this one does not say that the thread runs
		d.afterwards(d.continued)
	}
	return err
}

func (d driver) Resume(ctx context.Context) error {
	if d.stop == nil {
		return errRunning
	}
	_, err := d.resume(ctx, nil)
	if err == nil {
		d.continued()
	}
	return err
}

func (d driver) Keep(ctx context.Context) error {
	_, err := d.keepStop(ctx)
	return err
}

// consoleScope returns the frame in which the console works. A command such as `up` selects one, which holds until the user picks another in the editor.
func (s *stop) consoleScope(editors api.Scope) api.Scope {
	s.noteSelected(editors)
	return s.console.own
}

// noteSelected is for each request that names a frame. The protocol has no other sign of which one the user has picked.
func (s *stop) noteSelected(editors api.Scope) {
	if s.console.editors != editors {
		s.console.editors, s.console.own = editors, editors
	}
}

// assignment matches a line such as `b = 3`, `t += 1` or `n ++`. No command's arguments begin so.
var assignment = regexp.MustCompile(`^\s*\w+\s+([-+*/%&|^<>:]{0,2}=|(\+\+|--)\s*$)`)

// isCommand tells a command from an expression. Where a line may be either, such as `stack` or `p *x`, a variable of that name wins.
// A lone letter is never a command, so that looking for a variable `c` cannot resume the fleet.
func (a *adapter) isCommand(ctx context.Context, line string, scope api.Scope) bool {
	words := strings.Fields(line)
	if len(words) == 0 || !prompt.IsCommand(words[0]) || len(words) == 1 && len(words[0]) == 1 || assignment.MatchString(line) {
		return false
	}
	_, err := parser.ParseExpr(line)
	return err != nil || a.stop == nil || !a.isVariable(ctx, words[0], scope)
}

// unlisted is what the reader says of a variable that its frame does not list.
var unlisted = []string{"optimised away", "declared here", "not used by this function literal"}

// isVariable also finds one that has no value just now.
func (a *adapter) isVariable(ctx context.Context, name string, scope api.Scope) bool {
	_, err := api.Eval.Call(ctx, a.session.Client, api.EvalRequest{Scope: scope, Expr: name})
	if err == nil || slices.ContainsFunc(unlisted, func(why string) bool { return strings.HasPrefix(err.Error(), name+" is "+why) }) {
		return true
	}
	locals, _ := api.GetLocals.Call(ctx, a.session.Client, api.LocalsRequest{Scope: scope}) // commands must work where no frame can be read
	return slices.ContainsFunc(locals.Variables, func(v api.Variable) bool { return v.Name == name })
}

// runCommand runs one of the prompt's commands. The editor follows it to another hit, or to another process's goroutines.
func (a *adapter) runCommand(ctx context.Context, line string, scope api.Scope) (any, error) {
	before, shown := a.stop, api.FleetState{State: api.Running}
	if before != nil {
		shown = before.state
	}
	text, selected, err := a.console.Run(ctx, line, shown, scope)
	switch {
	case err != nil:
		return nil, err
	case a.stop != before || selected == scope || a.stepping != nil:
	case selected.Hit != scope.Hit && selected.Hit != "":
		a.afterwards(func() { a.openSnapshot(ctx, selected.Hit) })
	case before != nil:
		before.console.own = selected
		if selected.Process != "" && selected.Process != scope.Process {
			a.listGoroutines(ctx, []string{selected.Process})
		}
	}
	return protocol.EvaluateResponseBody{Result: text}, nil
}
