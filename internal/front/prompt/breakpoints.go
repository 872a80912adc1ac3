package prompt

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/front/client"
	"lull.example/lull/internal/front/render"
)

func breakpointFlags(spec *api.BreakpointSpec) *pflag.FlagSet {
	flags := newFlags()
	client.BreakpointFlags(flags, spec)
	return flags
}

func (p *prompt) breakpoint(ctx context.Context, args string) error {
	return p.setBreakpoint(ctx, args, api.BreakpointSpec{})
}

func (p *prompt) capture(ctx context.Context, args string) error {
	return p.setBreakpoint(ctx, args, api.BreakpointSpec{Capture: true})
}

func (p *prompt) trace(ctx context.Context, args string) error {
	return p.setBreakpoint(ctx, args, api.BreakpointSpec{Log: "reached"})
}

func (p *prompt) setBreakpoint(ctx context.Context, args string, spec api.BreakpointSpec) error {
	args, condition := cutCondition(args)
	flags := breakpointFlags(&spec)
	words, err := parse(flags, args, 2)
	if err != nil {
		return err
	}
	if !flags.Changed("checkpoints") {
		spec = client.WithCheckpoints(spec)
	}
	if condition != "" {
		spec.Condition = condition
	}
	if err := p.place(ctx, words, &spec); err != nil {
		return err
	}
	if spec.Stops() {
		p.out.Findings(client.PauseWarnings(ctx, p.rpc))
	}
	b, err := p.session.Break(ctx, spec)
	if err == nil {
		p.showNew(b)
	} else if len(words) == 1 && p.isGroup(ctx, words[0]) {
		return fmt.Errorf("put a location after the group %s; `funcs %[1]s .` lists its functions (%w)", words[0], err)
	}
	return err
}

// place reads [GROUP] LOCATION.
func (p *prompt) place(ctx context.Context, words []string, spec *api.BreakpointSpec) error {
	spec.Group = api.AnyGroup
	if len(words) == 2 {
		spec.Group, words = words[0], words[1:]
	}
	spec.Location = strings.Join(words, "")
	if _, err := lineNear(spec.Location, 0); err == nil { // in the selected frame's file
		frame, err := p.selected(ctx)
		if err != nil {
			return fmt.Errorf("name a file or a function, since no frame is selected: %w", err)
		}
		line, _ := lineNear(spec.Location, frame.Line)
		if spec.Group == api.AnyGroup {
			spec.Group = frame.Group
		}
		spec.Location = frame.File + ":" + strconv.Itoa(line)
		spec.OwnCopy = client.StatementOf(ctx, p.rpc, frame, line)
	} else {
		client.Locate(spec)
	}
	return nil
}

// cutCondition splits args at the word "if", outside quotes.
func cutCondition(args string) (before, condition string) {
	var quote rune
	for i, r := range args {
		switch {
		case quote == 0 && (r == '"' || r == '\''):
			quote = r
		case r == quote:
			quote = 0
		case quote == 0 && (i == 0 || args[i-1] == ' ') && strings.HasPrefix(args[i:], "if "):
			return args[:i], strings.TrimSpace(args[i+len("if "):])
		}
	}
	return args, ""
}

func (p *prompt) condition(ctx context.Context, args string) error {
	option := ""
	if strings.HasPrefix(args, "-") {
		option, args = cutWord(strings.TrimLeft(args, "-"))
	}
	word, text := cutWord(args)
	id, err := number(word, required)
	if err != nil || !slices.Contains([]string{"", "hitcount", "clear"}, option) || (text == "") != (option == "clear") {
		return errUsage
	}
	if option == "hitcount" {
		return show(ctx, p, api.Change, api.ChangeRequest{ID: id, HitCondition: &text}, p.showNew)
	}
	return show(ctx, p, api.Change, api.ChangeRequest{ID: id, Condition: &text}, p.showNew)
}

func (p *prompt) toggle(ctx context.Context, args string) error {
	id, err := number(args, required)
	if err != nil {
		return err
	}
	b, err := p.ownBreakpoint(ctx, id)
	if err != nil {
		return err
	}
	return show(ctx, p, api.Change, api.ChangeRequest{ID: id, Disabled: new(!b.Disabled)}, p.showNew)
}

func (p *prompt) ownBreakpoint(ctx context.Context, id int) (api.Breakpoint, error) {
	own, err := p.ownBreakpoints(ctx)
	if i := slices.IndexFunc(own, func(b api.Breakpoint) bool { return b.ID == id }); i >= 0 {
		return own[i], nil
	}
	return api.Breakpoint{}, cmp.Or(err, fmt.Errorf("you have no breakpoint %d; `breakpoints` lists them", id))
}

func (p *prompt) forget(id int) {
	p.made = slices.DeleteFunc(p.made, func(other int) bool { return other == id })
}

// reportLost tells of the breakpoints that have gone while the prompt was out of touch, and reports whether any have.
func (p *prompt) reportLost(ctx context.Context) (lost bool) {
	own, err := p.ownBreakpoints(ctx)
	if err != nil {
		return false
	}
	for _, id := range slices.Clone(p.made) {
		if !slices.ContainsFunc(own, func(b api.Breakpoint) bool { return b.ID == id }) {
			p.out.Warnf("Breakpoint %d is gone. It has ended or been cleared, or the coordinator did not hear from this prompt for 8 s.", id)
			p.forget(id)
			lost = true
		}
	}
	return lost
}

// showNew shows a breakpoint that has just been set, and keeps an eye on its condition.
func (p *prompt) showNew(b api.Breakpoint) {
	p.made = append(p.made, b.ID)
	if p.out.Breakpoint(b); b.Condition != "" && p.recheck == nil {
		p.recheck, p.told = time.Tick(client.FaultPeriod), client.FaultNews{}
	}
}

// reportFaults tells each reason once. If the coordinator does not answer, the next tick asks again.
func (p *prompt) reportFaults(ctx context.Context) {
	own, _ := p.ownBreakpoints(ctx)
	for _, b := range own {
		for _, fault := range p.told.Take(b) {
			p.out.Warnf("Breakpoint %d: %s", b.ID, render.Fault(fault))
		}
	}
}

func (p *prompt) ownBreakpoints(ctx context.Context) ([]api.Breakpoint, error) {
	list, err := api.GetBreakpoints.Call(ctx, p.rpc, api.None{})
	return slices.DeleteFunc(list.Breakpoints, func(b api.Breakpoint) bool { return b.Owner != p.session.User.Name }), err
}

func (p *prompt) breakpoints(ctx context.Context, _ string) error {
	return show(ctx, p, api.GetBreakpoints, api.None{}, func(list api.BreakpointList) { p.out.Breakpoints(list.Breakpoints) })
}

func (p *prompt) clear(ctx context.Context, args string) error {
	id, err := number(args, required)
	if err != nil {
		return err
	}
	return p.remove(ctx, api.ClearRequest{ID: id})
}

func (p *prompt) clearAll(ctx context.Context, _ string) error {
	return p.remove(ctx, api.ClearRequest{All: true})
}

func (p *prompt) remove(ctx context.Context, request api.ClearRequest) error {
	list, err := p.session.Clear(ctx, request)
	if err != nil {
		return err
	}
	for _, b := range list.Breakpoints {
		p.forget(b.ID)
	}
	p.out.Cleared(list.Breakpoints)
	return nil
}
