package prompt

import (
	"context"
	"io/fs"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"
	"unicode"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/front/client"
	"lull.example/lull/internal/front/render"
)

// completionTimeout keeps the keyboard responsive. What cannot be had in time is not offered.
const completionTimeout = time.Second

// An argumentKind says what completes a command's arguments.
type argumentKind int

const (
	nothing argumentKind = iota
	commandNames
	locations
	members
	expressions
	hitIDs
)

// complete returns the sorted words that may stand for the last word of a line.
func (p *prompt) complete(ctx context.Context, line string) []string {
	ctx, cancel := context.WithTimeout(ctx, completionTimeout)
	defer cancel()
	word := lastWord(line)
	fits := func(w string) bool { return w != "" && strings.HasPrefix(w, word) }
	var words []string
	switch kindOf(line) {
	case commandNames:
		words = allNames()
	case locations:
		earlier := earlierWords(line)
		if len(earlier) == 1 {
			words, _ = p.members(ctx)
		}
		if !slices.ContainsFunc(words, fits) {
			words = append(words, p.locations(ctx)...)
		}
		if len(earlier) == 2 && (word == "" || !slices.ContainsFunc(words, fits)) { // last, since a reader may have to load the build
			words = append(words, p.locationsInBuild(ctx, earlier[1])...)
		}
	case members:
		words = slices.Concat(p.members(ctx))
	case expressions:
		words = p.names(ctx, word)
	case hitIDs:
		list, _ := api.GetHits.Call(ctx, p.rpc, api.HitsRequest{Latest: 50})
		for _, hit := range list.Hits {
			words = append(words, hit.ID)
		}
	}
	words = slices.DeleteFunc(words, func(w string) bool { return !fits(w) })
	slices.Sort(words)
	return slices.Compact(words)
}

// kindOf says what the last word of a line is.
func kindOf(line string) argumentKind {
	earlier := earlierWords(line)
	if len(earlier) == 0 {
		return commandNames
	}
	c, _ := lookUp(earlier[0]) // an unknown command takes nothing
	if c.takes == locations && slices.Contains(earlier, "if") {
		return expressions
	}
	return c.takes
}

func earlierWords(line string) []string {
	return strings.Fields(strings.TrimSuffix(line, lastWord(line)))
}

// lastWord returns the name, path or selector that ends a line.
func lastWord(line string) string {
	before := strings.TrimRightFunc(line, func(r rune) bool {
		return unicode.IsLetter(r) || unicode.IsDigit(r) || strings.ContainsRune("_.-/:", r)
	})
	return line[len(before):]
}

// sharedPrefix returns what all of the sorted words start with.
func sharedPrefix(words []string) string {
	first, last := words[0], words[len(words)-1]
	n := 0
	for n < len(first) && first[n] == last[n] {
		n++
	}
	return strings.ToValidUTF8(first[:n], "")
}

// members returns the group and the name of each process, or none if the fleet does not answer.
func (p *prompt) members(ctx context.Context) (groups, processes []string) {
	status, _ := api.GetStatus.Call(ctx, p.rpc, api.None{})
	for _, process := range status.Processes {
		groups, processes = append(groups, process.Group), append(processes, process.Name)
	}
	return groups, processes
}

// locations offers the files and functions of the stack, and the Go files below the working folder.
func (p *prompt) locations(ctx context.Context) []string {
	words := []string{"error", "panic", "handler-panic", "fatal"}
	stack, _ := api.GetStack.Call(ctx, p.rpc, client.StackOf(p.scope))
	for _, f := range stack.Frames {
		if f.Gap == "" && !f.Library {
			words = append(words, path.Base(f.File)+":", render.FrameName(f))
		}
	}
	_ = filepath.WalkDir(".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
		case entry.IsDir() && name != "." && (entry.Name()[0] == '.' || entry.Name() == "vendor" || entry.Name() == "node_modules"):
			return fs.SkipDir
		case strings.HasSuffix(name, ".go") && !strings.HasSuffix(name, "_test.go"):
			words = append(words, entry.Name()+":", path.Join(filepath.Base(filepath.Dir(name)), entry.Name())+":")
		}
		return ctx.Err()
	})
	return words
}

// locationsInBuild offers a group's own files and functions.
func (p *prompt) locationsInBuild(ctx context.Context, group string) []string {
	members, err := p.goMembers(ctx, group)
	if err != nil {
		return nil
	}
	own := func(kind api.SymbolKind) []string {
		list, _ := api.GetSymbols.Call(ctx, p.rpc, api.SymbolsRequest{Process: members[0].Name, Kind: kind, Own: true})
		return list.Names
	}
	var words []string
	for _, file := range own(api.Files) {
		words = append(words, path.Base(file)+":")
	}
	for _, function := range own(api.Functions) {
		words = append(words, render.Function(function))
	}
	return words
}

// names offers the frame's variables, or the fields of what comes before a word's last dot.
func (p *prompt) names(ctx context.Context, word string) []string {
	var words []string
	if dot := strings.LastIndexByte(word, '.'); dot > 0 {
		v, _ := api.Eval.Call(ctx, p.rpc, api.EvalRequest{Scope: p.scope, Expr: word[:dot]})
		for _, field := range v.Children {
			if !v.Indexed {
				words = append(words, word[:dot+1]+field.Name)
			}
		}
		return words
	}
	list, _ := api.GetLocals.Call(ctx, p.rpc, api.LocalsRequest{Scope: p.scope})
	for _, v := range list.Variables {
		words = append(words, v.Name)
	}
	return words
}
