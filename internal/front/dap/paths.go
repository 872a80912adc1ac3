package dap

import (
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	protocol "github.com/google/go-dap"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/front/client"
)

// A substitution pairs a folder of the editor's with a build's name for it.
type substitution struct {
	From string `json:"from"`
	To   string `json:"to"`
}

// paths converts between the editor's paths and those in builds.
type paths struct {
	dir     string // the editor's working folder
	given   []substitution
	learnt  []substitution      // from where breakpoints bound
	remotes []api.SourceRequest // files that only hosts have, by source reference from 1
}

// neovimBuffer matches nvim-dap's name for a file that it has fetched. It sends that in place of the source reference.
var neovimBuffer = regexp.MustCompile(`^dap-src://\d+/(\d+)/`)

// fileOf returns the build's name for an editor's source, and its reference if it was fetched from a host.
func (p *paths) fileOf(source protocol.Source) (file string, reference int) {
	if match := neovimBuffer.FindStringSubmatch(source.Path); match != nil {
		source.SourceReference, _ = strconv.Atoi(match[1]) // one that is too large is unknown
	}
	if remote, ok := p.remote(source.SourceReference); ok {
		return remote.File, source.SourceReference
	}
	return p.toBuild(source.Path), source.SourceReference
}

func (p *paths) toBuild(path string) string {
	for _, s := range p.given {
		if file, ok := rebase(path, s.From, s.To); ok {
			return file
		}
	}
	return slashes(path)
}

// toEditor returns the editor's paths that may be a file, the likeliest first. Several services may have been built in one folder.
func (p *paths) toEditor(file string) (found []string) {
	for _, s := range p.given { // trusted, since the editor may be on another machine
		if path, ok := rebase(file, s.To, s.From); ok && s.To != "" {
			if strings.Contains(s.From, `\`) {
				path = strings.ReplaceAll(path, "/", `\`)
			}
			return []string{path}
		}
	}
	for _, s := range slices.Concat(p.given, p.learnt) {
		if path, ok := rebase(file, s.To, s.From); ok && client.IsSource(path) {
			found = append(found, filepath.FromSlash(path))
		}
	}
	if path, ok := client.LocalFile(p.dir, file); ok && !slices.Contains(found, path) {
		found = append(found, path)
	}
	return found
}

// learn takes in that the editor's path is a build's file. Their folders then
// match as far up as their names do.
func (p *paths) learn(path, file string) {
	from, to := strings.Split(slashes(path), "/"), strings.Split(file, "/")
	for len(from) > 0 && len(to) > 0 && from[len(from)-1] == to[len(to)-1] {
		from, to = from[:len(from)-1], to[:len(to)-1]
	}
	if s := (substitution{strings.Join(from, "/"), strings.Join(to, "/")}); s.From != s.To && !slices.Contains(p.learnt, s) {
		p.learnt = append(p.learnt, s)
	}
}

// refer returns the source reference of a file that is read from a process's host.
func (p *paths) refer(source api.SourceRequest) int {
	if !slices.Contains(p.remotes, source) {
		p.remotes = append(p.remotes, source)
	}
	return slices.Index(p.remotes, source) + 1
}

func (p *paths) remote(reference int) (api.SourceRequest, bool) {
	if reference < 1 || reference > len(p.remotes) {
		return api.SourceRequest{}, false
	}
	return p.remotes[reference-1], true
}

func slashes(path string) string { return strings.ReplaceAll(path, `\`, "/") }

// rebase moves a path from one folder to another. The empty folder holds the relative paths.
func rebase(path, from, to string) (string, bool) {
	folder := func(dir string) string {
		if dir == "" {
			return ""
		}
		return strings.TrimSuffix(slashes(dir), "/") + "/"
	}
	rest, ok := strings.CutPrefix(slashes(path), folder(from))
	return folder(to) + rest, ok && !strings.HasPrefix(rest, "/")
}
