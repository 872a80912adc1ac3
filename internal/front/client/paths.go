package client

import (
	"os"
	"path/filepath"
	"slices"
	"strings"

	"lull.example/lull/internal/api"
)

// A Substitution pairs a folder of the editor's with a build's name for it.
type Substitution struct {
	From string `json:"from"`
	To   string `json:"to"`
}

// Paths converts between an editor's paths and those in builds.
type Paths struct {
	Dir    string // the editor's working folder
	Given  []Substitution
	learnt []Substitution // from where breakpoints bound
}

// ToBuild returns the name under which a build may have an editor's file.
func (p *Paths) ToBuild(path string) string {
	for _, s := range p.Given {
		if file, ok := rebase(path, s.From, s.To); ok {
			return file
		}
	}
	return Slashes(path)
}

// ToEditor returns the editor's paths that may be a file, the likeliest first. Several services may have been built in one folder.
func (p *Paths) ToEditor(file string) (found []string) {
	for _, s := range p.Given { // trusted, since the editor may be on another machine
		if path, ok := rebase(file, s.To, s.From); ok && s.To != "" {
			if strings.Contains(s.From, `\`) {
				path = strings.ReplaceAll(path, "/", `\`)
			}
			return []string{path}
		}
	}
	for _, s := range slices.Concat(p.Given, p.learnt) {
		if path, ok := rebase(file, s.To, s.From); ok && IsSource(path) {
			found = append(found, filepath.FromSlash(path))
		}
	}
	if path, ok := LocalFile(p.Dir, file); ok && !slices.Contains(found, path) {
		found = append(found, path)
	}
	return found
}

// WithSum returns the editor's copy of a file that has a build's sum, or "". It also looks in the
// folders beside those that it has learnt, which is where a repository has its other services.
func (p *Paths) WithSum(file, sum string) string {
	candidates := p.ToEditor(file)
	for _, s := range p.learnt {
		parent := filepath.Dir(filepath.FromSlash(s.From))
		siblings, _ := os.ReadDir(parent) // one that cannot be read has no candidates
		for _, sibling := range siblings {
			if path, ok := rebase(file, s.To, filepath.Join(parent, sibling.Name())); ok && IsSource(path) {
				candidates = append(candidates, filepath.FromSlash(path))
			}
		}
	}
	for _, path := range candidates {
		if text, err := os.ReadFile(path); err == nil && api.SourceSum(string(text)) == sum {
			return path
		}
	}
	return ""
}

// Learn takes in that the editor's path is a build's file. Their folders then
// match as far up as their names do.
func (p *Paths) Learn(path, file string) {
	from, to := strings.Split(Slashes(path), "/"), strings.Split(file, "/")
	for len(from) > 0 && len(to) > 0 && from[len(from)-1] == to[len(to)-1] {
		from, to = from[:len(from)-1], to[:len(to)-1]
	}
	if s := (Substitution{strings.Join(from, "/"), strings.Join(to, "/")}); s.From != s.To && !slices.Contains(p.learnt, s) {
		p.learnt = append(p.learnt, s)
	}
}

// Slashes writes a path of any system with forward slashes.
func Slashes(path string) string { return strings.ReplaceAll(path, `\`, "/") }

// rebase moves a path from one folder to another. The empty folder holds the relative paths.
func rebase(path, from, to string) (string, bool) {
	folder := func(dir string) string {
		if dir == "" {
			return ""
		}
		return strings.TrimSuffix(Slashes(dir), "/") + "/"
	}
	rest, ok := strings.CutPrefix(Slashes(path), folder(from))
	return folder(to) + rest, ok && !strings.HasPrefix(rest, "/")
}
