package prompt

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/base/suggest"
	"lull.example/lull/internal/front/client"
)

// radius is how many lines a listing shows on each side.
const radius = 5

func (p *prompt) list(ctx context.Context, args string) error {
	centre, marked, err := p.placeToList(ctx, args)
	if err != nil {
		return err
	}
	source, err := client.Source(ctx, p.rpc, centre)
	if err != nil {
		return err
	}
	if lines := strings.Count(source.Text, "\n"); centre.Line-radius > lines {
		p.listed = api.Frame{}
		return fmt.Errorf("the file ends at line %d", lines)
	}
	p.listed, p.marked = centre, marked
	p.out.Source(source, centre.Line, marked, radius)
	return nil
}

// placeToList returns the middle of a listing, and the selected frame's line if that is in the same file.
func (p *prompt) placeToList(ctx context.Context, args string) (centre api.Frame, marked int, err error) {
	if args == "" && p.listed.File != "" {
		centre = p.listed
		centre.Line += 2*radius + 1
		return centre, p.marked, nil
	}
	if group, location := cutWord(args); location != "" {
		centre, err = p.findInGroup(ctx, group, location)
		return centre, 0, err
	}
	at, err := p.selected(ctx)
	if p.hasNoStop(err) {
		err = errors.New("there is no stop to read, so name a group, as in `list GROUP main.main`; `status` lists the groups")
	}
	if err != nil {
		return centre, 0, err
	}
	centre = at
	switch file, line, hasFile := strings.Cut(args, ":"); {
	case hasFile:
		if !strings.HasSuffix("/"+at.File, "/"+file) {
			centre.File, centre.SourceSum = p.knownFile(ctx, file), ""
		}
		centre.Line, err = number(line, required)
	case args == "" || strings.ContainsAny(args[:1], "+-0123456789"):
		centre.Line, err = lineNear(args, at.Line)
	default:
		centre, err = p.findInGroup(ctx, at.Group, args)
		return centre, 0, err
	}
	if centre.File == at.File {
		marked = at.Line
	}
	return centre, marked, err
}

// hasNoStop reports whether the selected frame could not be read because the fleet is at no hit.
func (p *prompt) hasNoStop(err error) bool {
	return p.scope.Hit == "" && rpc.CodeOf(err) == rpc.Conflict
}

// knownFile returns the file of the stack that ends in suffix, or else suffix.
func (p *prompt) knownFile(ctx context.Context, suffix string) string {
	stack, _ := api.GetStack.Call(ctx, p.rpc, client.StackOf(p.scope)) // with no stack, none is known
	if i := slices.IndexFunc(stack.Frames, func(f api.Frame) bool { return strings.HasSuffix(f.File, "/"+suffix) }); i >= 0 {
		return stack.Frames[i].File
	}
	return suffix
}

// findInGroup finds a function, a file or a file's line in the code that a group runs now. It needs no stop.
func (p *prompt) findInGroup(ctx context.Context, group, location string) (api.Frame, error) {
	process, err := p.memberToRead(ctx, group)
	if err != nil {
		return api.Frame{}, err
	}
	file, line, hasLine := strings.Cut(location, ":")
	if !hasLine && !strings.HasSuffix(file, ".go") {
		found, err := api.Locate.Call(ctx, p.rpc, api.BreakpointSpec{Group: group, Location: location})
		return api.Frame{Process: process, File: found.File, Line: found.Line}, err
	}
	at := api.Frame{Process: process}
	if at.Line, err = number(line, 1+radius); err == nil {
		at.File, err = p.fileInBuild(ctx, process, file)
	}
	return at, err
}

// fileInBuild returns the one file of a process's build whose path ends in suffix. The program's own wins over a library's.
func (p *prompt) fileInBuild(ctx context.Context, process, suffix string) (string, error) {
	for _, own := range []bool{true, false} {
		list, err := api.GetSymbols.Call(ctx, p.rpc, api.SymbolsRequest{Process: process, Kind: api.Files, Filter: "(^|/)" + regexp.QuoteMeta(suffix) + "$", Own: own})
		switch {
		case err != nil:
			return "", err
		case len(list.Names) == 1:
			return list.Names[0], nil
		case len(list.Names) > 1:
			return "", fmt.Errorf("%d files end in %s, such as %s and %s; give more of the path", len(list.Names), suffix, list.Names[0], list.Names[1])
		}
	}
	return "", fmt.Errorf("%s has no file %s; `sources GROUP` lists them", process, suffix)
}

// memberToRead names a member whose code stands for its group's, and warns if other members run other code.
func (p *prompt) memberToRead(ctx context.Context, group string) (string, error) {
	members, err := p.goMembers(ctx, group)
	if err != nil {
		return "", err
	}
	if slices.ContainsFunc(members, func(other api.Process) bool { return other.Build != members[0].Build }) {
		p.out.Warnf("Note: %s runs several builds, whose lines may differ. This is the code of %s.", group, members[0].Name)
	}
	return members[0].Name, nil
}

// goMembers returns a group's members whose code can be read. There is at least one.
func (p *prompt) goMembers(ctx context.Context, group string) ([]api.Process, error) {
	status, err := api.GetStatus.Call(ctx, p.rpc, api.None{})
	if err != nil {
		return nil, err
	}
	var members []api.Process
	var others []string
	for _, process := range status.Processes {
		if process.Group != group {
			others = append(others, process.Group)
		} else if !process.NotGo && !process.MayExec {
			members = append(members, process)
		}
	}
	if !status.Groups.Allow(group) {
		return nil, status.Groups.Refuse(fmt.Sprintf("group %.40q", group))
	}
	if len(members) == 0 {
		return nil, fmt.Errorf("no Go program runs in a group %.40q%s", group, suggest.Hint(group, others))
	}
	return members, nil
}

func (p *prompt) isGroup(ctx context.Context, word string) bool {
	groups, _ := p.members(ctx)
	return slices.Contains(groups, word)
}
