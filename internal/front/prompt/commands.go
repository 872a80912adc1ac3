package prompt

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"github.com/google/shlex"
	"github.com/spf13/pflag"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/suggest"
	"lull.example/lull/internal/front/client"
)

var (
	errExit        = errors.New("exit")
	errInterrupted = errors.New("interrupted")
	errUsage       = errors.New("wrong arguments")
)

type command struct {
	names   []string // the first is its name, the rest are aliases
	args    string
	summary string
	run     func(p *prompt, ctx context.Context, args string) error
	takes   argumentKind
	repeats bool // an empty line runs it again
}

// A topic is a heading of the help, and its commands.
type topic struct {
	title    string
	commands []command
}

func topics() []topic {
	names := strings.Fields
	step := func(kind api.StepKind) func(*prompt, context.Context, string) error {
		return func(p *prompt, ctx context.Context, args string) error { return p.step(ctx, kind, args) }
	}
	return []topic{
		{"Breakpoints", []command{
			{names("break b"), "[GROUP] LOCATION [if EXPR]", "Stop the fleet at file.go:LINE, a line of this file, a function, error, panic, handler-panic or fatal", (*prompt).breakpoint, locations, false},
			{names("capture"), "[GROUP] LOCATION [if EXPR]", "Record the stack and variables there, and stop nobody", (*prompt).capture, locations, false},
			{names("trace t"), "[GROUP] LOCATION [if EXPR]", "Print a line at each hit, and stop nobody", (*prompt).trace, locations, false},
			{names("condition cond"), "[-hitcount | -clear] ID [EXPR]", "Change a breakpoint's condition", (*prompt).condition, nothing, false},
			{names("toggle"), "ID", "Disable a breakpoint, or enable it again", (*prompt).toggle, nothing, false},
			{names("breakpoints bp"), "", "List everyone's breakpoints", (*prompt).breakpoints, nothing, false},
			{names("clear"), "ID", "Remove a breakpoint", (*prompt).clear, nothing, false},
			{names("clearall"), "", "Remove all of your breakpoints", (*prompt).clearAll, nothing, false},
		}},
		{"Stopping and resuming", []command{
			{names("continue c"), "", "Resume, and wait for your next hit; Ctrl-C halts the fleet", (*prompt).continueAndWait, nothing, false},
			{names("resume"), "", "Resume, and don't wait", (*prompt).resumeOnly, nothing, false},
			{names("wait"), "", "Wait for your next hit; Ctrl-C gives up", (*prompt).wait, nothing, false},
			{names("next n"), "[COUNT]", "Run this request to its next line", step(api.StepOver), nothing, true},
			{names("step s"), "[--libraries] [COUNT] | --remote [GROUP]", "Step into a call, or run this request to its next handler in another service", step(api.StepInto), members, true},
			{names("stepout so"), "[COUNT]", "Step out to the caller, remote ones too", step(api.StepOut), nothing, true},
			{names("until u"), "[GROUP] LOCATION | --changes EXPR [--back]", "Run this request to a place in any service, or a snapshot to the writer of a variable", (*prompt).until, locations, false},
			{names("hold halt pause"), "[DURATION] [REASON]", "Stop the fleet, or extend your hold on it", (*prompt).hold, nothing, false},
		}},
		{"Snapshots", []command{
			{names("snapshot"), "[GROUP] LOCATION [if EXPR] | --request ID | --group GROUP", "Copy a request's processes there or now, while the fleet runs", (*prompt).snapshot, locations, false},
			{names("keep"), "", "Resume, and go on reading this stop as a snapshot", (*prompt).keep, nothing, false},
			{names("steps"), "[--changes EXPR]", "List the steps that --record kept of the selected hit", (*prompt).steps, nothing, false},
			{names("back rev"), "[COUNT]", "Go to the step before this one, in a snapshot or a record", (*prompt).back, nothing, true},
			{names("forward fwd"), "[COUNT]", "Go to the recorded step after this one, and show what it changed", (*prompt).forward, nothing, true},
			{names("save"), "FILE", "Write the selected snapshot to a file, for `lull open`", (*prompt).save, nothing, false},
		}},
		{"Stacks", []command{
			{names("stack bt"), "[-full] [-all] [DEPTH]", "Show the stack across services, with variables or library frames", (*prompt).stack, nothing, false},
			{names("calls"), "", "List the calls that this request has made, with what each got back", (*prompt).calls, nothing, false},
			{names("tree"), "", "Show every call that this request has in flight", (*prompt).tree, nothing, false},
			{names("frame f"), "N [COMMAND]", "Select a frame, or run one command in it", (*prompt).frame, nothing, false},
			{names("up"), "[COUNT]", "Select the caller, passing over library frames", (*prompt).up, nothing, true},
			{names("down"), "[COUNT]", "Select the callee, passing over library frames", (*prompt).down, nothing, true},
			{names("list ls l"), "[LINE | [GROUP] FILE:LINE | [GROUP] FUNCTION]", "Show the source here, or in any group; again, to go on", (*prompt).list, locations, true},
			{names("goroutines grs"), "[-all] [-with | -without FIELD [TEXT]]... [PROCESS | GROUP | *]", "List goroutines, merged by equal stacks", (*prompt).goroutines, members, false},
			{names("goroutine gr"), "[PROCESS] [ID]", "Select a goroutine, or a process's globals; alone, go back to the hit", (*prompt).goroutine, members, false},
		}},
		{"Variables", []command{
			{names("print p"), "EXPR [--depth N] [--start N] [--count N]", "Evaluate a Go expression", (*prompt).print, expressions, false},
			{names("whatis"), "EXPR", "Show an expression's type", (*prompt).whatis, expressions, false},
			{names("args"), "[REGEXP]", "Show the frame's arguments", (*prompt).arguments, nothing, false},
			{names("locals"), "[REGEXP]", "Show the frame's local variables", (*prompt).locals, nothing, false},
			{names("set"), "VARIABLE = VALUE", "Change a variable", (*prompt).set, expressions, false},
			{names("display"), "[-a EXPR | -d NUMBER]", "Show an expression at every stop and step", (*prompt).display, expressions, false},
			{names("vars"), "[REGEXP]", "Show the process's globals", (*prompt).globals, nothing, false},
			{names("funcs"), "[GROUP] [REGEXP]", "List the process's functions, or a group's own", listing(api.Functions), members, false},
			{names("types"), "[GROUP] [REGEXP]", "List the process's types, or a group's own", listing(api.Types), members, false},
			{names("sources"), "[GROUP] [REGEXP]", "List the process's files, or a group's own", listing(api.Files), members, false},
			{names("each"), "GROUP EXPR", "Evaluate over globals in every member of a group", (*prompt).each, members, false},
		}},
		{"The fleet", []command{
			{names("status"), "[--all]", "Show the fleet's state, clock and processes", (*prompt).status, nothing, false},
			{names("requests"), "[--older AGE] [--group GROUP] [--mine] [--all]", "List the requests in flight, and the line at which each waits", (*prompt).requests, nothing, false},
			{names("hits"), "[COUNT]", "List the latest hits", (*prompt).hits, nothing, false},
			{names("hit"), "[ID]", "Select a recorded hit; alone, go back to the current one", (*prompt).hit, hitIDs, false},
			{names("help h"), "[COMMAND]", "Show this list, or how to use a command", (*prompt).help, commandNames, false},
			{names("exit quit q"), "", "Leave, ending your breakpoints and your hold", func(*prompt, context.Context, string) error { return errExit }, nothing, false},
		}},
	}
}

func allNames() []string {
	var names []string
	for _, topic := range topics() {
		for _, c := range topic.commands {
			names = append(names, c.names[0])
		}
	}
	return names
}

func lookUp(name string) (command, error) {
	for _, topic := range topics() {
		for _, c := range topic.commands {
			if slices.Contains(c.names, name) {
				return c, nil
			}
		}
	}
	return command{}, fmt.Errorf("there is no command %.40q%s (`help` lists them)", name, suggest.Hint(name, allNames()))
}

func (c command) usage() string { return strings.TrimSpace(c.names[0] + " " + c.args) }

// cutWord splits text after its first word.
func cutWord(text string) (word, rest string) {
	if i := strings.IndexFunc(text, unicode.IsSpace); i >= 0 {
		return text[:i], strings.TrimSpace(text[i:])
	}
	return text, ""
}

// execute runs a line that the user entered.
func (p *prompt) execute(ctx context.Context, line string) error {
	err := p.interruptible(ctx, func(ctx context.Context) error { return p.dispatch(ctx, line) })
	if name, _ := cutWord(line); errors.Is(err, errInterrupted) && (name == "continue" || name == "c") {
		return p.execute(ctx, "halt")
	}
	return err
}

func (p *prompt) dispatch(ctx context.Context, line string) error {
	name, args := cutWord(line)
	p.repeat = ""
	c, err := lookUp(name)
	if err != nil {
		return err
	}
	if p.driver != nil {
		c = c.inEditor()
	}
	if c.args == "" && args != "" {
		return fmt.Errorf("%s takes no arguments", c.names[0])
	}
	switch err = c.run(p, ctx, args); {
	case errors.Is(err, errUsage):
		return fmt.Errorf("%v; usage: %s", err, c.usage()) //nolint:errorlint // an outer command must not add its own usage
	case err == nil && c.repeats:
		p.repeat = name
	}
	return err
}

func (p *prompt) help(_ context.Context, name string) error {
	if name != "" {
		c, err := lookUp(name)
		if err != nil {
			return err
		}
		p.out.Linef("%s", c.usage())
		p.out.Linef("    %s.", c.summary)
		if strings.Contains(c.args, "LOCATION") {
			p.out.Linef("Options, which go before `if`:")
			for line := range strings.Lines(breakpointFlags(&api.BreakpointSpec{}).FlagUsages()) {
				p.out.Linef("%s", strings.TrimRight(line[2:], "\n"))
			}
		}
		return nil
	}
	var rows [][]string
	for _, topic := range topics() {
		rows = append(rows, []string{topic.title + ":"})
		for _, c := range topic.commands {
			rows = append(rows, []string{"  " + strings.Join(c.names, ", "), c.summary})
		}
	}
	p.out.Table(nil, rows)
	p.out.Linef("`help COMMAND` shows a command's arguments. Tab completes; an empty line repeats a step.")
	return nil
}

func newFlags() *pflag.FlagSet {
	flags := pflag.NewFlagSet("", pflag.ContinueOnError)
	flags.SetOutput(io.Discard)
	return flags
}

// parse reads the options in args, with one dash as in Delve or with two, and
// returns the other words, of which there may be so many at most.
func parse(flags *pflag.FlagSet, args string, most int) ([]string, error) {
	words, err := shlex.Split(args)
	if err != nil {
		return nil, fmt.Errorf("%w: a quote is not closed", errUsage)
	}
	for i, word := range words {
		if name, ok := strings.CutPrefix(word, "-"); ok && flags.Lookup(name) != nil {
			words[i] = "--" + name
		}
	}
	for i := 0; i+2 < len(words); i++ { // as in Delve, a goroutine filter may be two words
		if (words[i] == "--with" || words[i] == "--without") && client.TakesText(words[i+1]) && !strings.Contains(words[i+1], " ") {
			words = slices.Replace(words, i+1, i+3, words[i+1]+" "+words[i+2])
		}
	}
	if err := flags.Parse(words); err != nil {
		return nil, fmt.Errorf("%w: %w", errUsage, err)
	}
	if err := client.CheckFlags(flags); err != nil {
		return nil, err
	}
	if flags.NArg() > most {
		return nil, errUsage
	}
	return flags.Args(), nil
}

// number reads a number that is not negative. No text gives the fallback, if that is not negative.
func number(text string, fallback int) (int, error) {
	if text == "" && fallback >= 0 {
		return fallback, nil
	}
	n, err := strconv.Atoi(text)
	if err != nil || n < 0 || text[0] == '+' {
		return 0, errUsage
	}
	return n, nil
}

// lineNear reads a line number, or as in Delve, +N for so many lines after another.
func lineNear(text string, current int) (int, error) {
	if offset, relative := strings.CutPrefix(text, "+"); relative {
		n, err := number(offset, required)
		return current + n, err
	}
	return number(text, current)
}

// required, as the fallback of a number, means that it must be given.
const required = -1
