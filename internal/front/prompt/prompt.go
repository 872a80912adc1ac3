// Package prompt is `lull debug`: an interactive debugger with Delve's command
// names. It is a session, so its breakpoints and holds end with it.
package prompt

import (
	"context"
	"errors"
	"io"
	"os"
	"strings"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/front/client"
	"lull.example/lull/internal/front/render"
)

// Config says which fleet a prompt debugs, and where its user is.
type Config struct {
	Client         *rpc.Client
	History        string // the file that keeps typed commands
	Stdin          io.Reader
	Stdout, Stderr io.Writer
	Interrupts     <-chan os.Signal // Ctrl-C
}

// ErrCommandFailed ends a prompt that read from a pipe or file, if any of its commands failed.
var ErrCommandFailed = errors.New("a command failed")

// A prompt's fields belong to the goroutine that runs its commands.
type prompt struct {
	session    *client.Session
	rpc        *rpc.Client
	input      input
	out, errs  *render.Printer
	interrupts <-chan os.Signal
	driver     Driver // nil but in a Console

	shown api.FleetState // the state that the user last saw
	scope api.Scope      // the selected frame
	// listed is where the last listing was centred; it is zero after the frame changes.
	listed   api.Frame
	marked   int      // the line that the last listing marks as current, or 0
	unopened []string // snapshots that came while no command was waiting for them
	displays []string // expressions to show at each stop; "" where one was removed
	repeat   string   // what an empty line runs

	recheck <-chan time.Time // nil until a condition has been set
	told    client.FaultNews
	made    []int // the breakpoints that it has set, and not cleared
}

// Run reads and runs commands until the input ends, `exit`, or ctx ends.
func Run(ctx context.Context, config Config) (err error) {
	session, err := client.Open(ctx, config.Client)
	if err != nil {
		return err
	}
	session.FollowStops()
	defer func() {
		if ctx.Err() != nil || errors.Is(err, errTerminalLost) {
			session.Abandon()
		} else {
			session.Close()
		}
	}()
	p := &prompt{session: session, rpc: session.Client, interrupts: config.Interrupts, shown: api.FleetState{State: api.Running}}
	completions := make(chan completion)
	if terminal, ok := openTerminal(config, completions); ok {
		defer terminal.restore()
		p.input, p.out = terminal, render.New(terminal, render.WantsColour(config.Stdout))
		p.errs = p.out
		p.out.Linef("Connected to %s as %s. Type `help` for the commands.", p.rpc.Address(), session.User.Name)
	} else {
		p.input, p.out, p.errs = newScript(config.Stdin), render.New(config.Stdout, render.WantsColour(config.Stdout)), render.New(config.Stderr, false)
	}
	if state, err := session.State(ctx); err == nil && p.isNews(state) {
		p.arrive(ctx, state)
	}
	if hit := client.DefaultHit(); hit != "" {
		if err := p.hit(ctx, hit); err != nil {
			return err
		}
	}
	return p.loop(ctx, completions)
}

func (p *prompt) loop(ctx context.Context, completions <-chan completion) error {
	var outcome error
	for {
		line, err := p.read(ctx, completions)
		if errors.Is(err, io.EOF) || ctx.Err() != nil {
			return outcome
		} else if err != nil {
			return err
		}
		if line = strings.TrimSpace(line); line == "" && p.input.interactive() {
			line = p.repeat
		}
		if line == "" || line[0] == '#' {
			continue
		}
		switch err := p.execute(ctx, line); {
		case errors.Is(err, errExit) || ctx.Err() != nil:
			return outcome
		case err != nil:
			p.errs.Error("Error: ", err)
			if !p.input.interactive() {
				outcome = ErrCommandFailed
			}
		}
	}
}

// read returns the next line. Meanwhile it shows a person what the fleet does;
// a script learns of a stop only by waiting for it, so that its output is repeatable.
func (p *prompt) read(ctx context.Context, completions <-chan completion) (string, error) {
	type result struct {
		line string
		err  error
	}
	typed := make(chan result, 1)
	go func() {
		line, err := p.input.readLine()
		typed <- result{line, err}
	}()
	changed := p.session.Changed
	if !p.input.interactive() {
		changed = nil
	}
	for {
		select {
		case r := <-typed:
			return r.line, r.err
		case <-changed:
			p.catchUp(ctx)
		case <-p.recheck:
			p.reportFaults(ctx)
		case <-p.session.Rejoined:
			p.reportLost(ctx)
		case hit := <-p.session.Hits:
			if p.tell(hit) && client.IsAskedFor(hit) {
				p.unopened = append(p.unopened, hit.ID)
			}
		case c := <-completions:
			c.words <- p.complete(ctx, c.before)
		case <-p.interrupts:
			if !p.input.interactive() {
				return "", io.EOF
			}
		case <-ctx.Done():
			return "", ctx.Err()
		}
	}
}

// interruptible runs work under a context that Ctrl-C ends.
func (p *prompt) interruptible(ctx context.Context, work func(context.Context) error) error {
	working, cancel := context.WithCancel(ctx)
	defer cancel()
	done := make(chan error, 1)
	go func() { done <- work(working) }()
	select {
	case err := <-done:
		return err
	case <-p.interrupts:
		cancel()
		if err := <-done; !errors.Is(err, context.Canceled) {
			return err
		}
		p.out.Linef("") // after the terminal's ^C
		return errInterrupted
	}
}
