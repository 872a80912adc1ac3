package prompt

import (
	"context"
	"errors"
	"strings"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/front/client"
	"lull.example/lull/internal/front/render"
)

// A Console runs the prompt's commands inside an editor, in that editor's session.
type Console struct {
	prompt prompt
	text   strings.Builder
}

// A Driver lets the fleet run for a Console. The editor must know of that, and shows the next stop itself, so no method waits for one.
type Driver interface {
	Step(ctx context.Context, request api.StepRequest, count int) error
	Resume(ctx context.Context) error
	Keep(ctx context.Context) error
}

// NewConsole returns a console with no frame selected.
func NewConsole(session *client.Session, driver Driver) *Console {
	c := &Console{}
	out := render.New(&c.text, false)
	c.prompt = prompt{session: session, rpc: session.Client, out: out, errs: out, driver: driver}
	return c
}

// IsCommand reports whether a word names a command.
func IsCommand(word string) bool {
	_, err := lookUp(word)
	return err == nil
}

// Run runs a line in a frame of the stop that the editor shows. It returns what that prints, and the frame that is then selected.
func (c *Console) Run(ctx context.Context, line string, shown api.FleetState, scope api.Scope) (string, api.Scope, error) {
	c.text.Reset()
	hasMoved := scope != c.prompt.scope || shown.Stop != c.prompt.shown.Stop
	if c.prompt.shown = shown; hasMoved {
		c.prompt.choose(scope)
	}
	err := c.prompt.dispatch(ctx, strings.TrimSpace(line))
	return strings.TrimSuffix(c.text.String(), "\n"), c.prompt.scope, err
}

// inEditor returns a command as a Console runs it.
func (c command) inEditor() command {
	refuse := func(why string) {
		c.run = func(*prompt, context.Context, string) error { return errors.New(why) }
	}
	switch c.names[0] {
	case "continue", "resume":
		c.run = func(p *prompt, ctx context.Context, _ string) error { return p.driver.Resume(ctx) }
	case "keep":
		c.run = func(p *prompt, ctx context.Context, _ string) error { return p.driver.Keep(ctx) }
	case "wait":
		refuse("the editor shows your next stop by itself")
	case "display":
		refuse("add a watch in the editor, which shows it at each stop")
	case "exit":
		refuse("disconnect in the editor to leave")
	}
	return c
}
