package dap

import (
	"slices"
	"strconv"

	protocol "github.com/google/go-dap"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/lazy"
	"lull.example/lull/internal/front/client"
)

// paths also numbers the files that the editor fetches from hosts.
type paths struct {
	client.Paths
	remotes []api.SourceRequest // by source reference, from 1
}

// neovimBuffer matches nvim-dap's name for a file that it has fetched. It sends that in place of the source reference.
var neovimBuffer = lazy.Regexp(`^dap-src://\d+/(\d+)/`)

// fileOf returns the build's name for an editor's source, and its reference if it was fetched from a host.
func (p *paths) fileOf(source protocol.Source) (file string, reference int) {
	if match := neovimBuffer().FindStringSubmatch(source.Path); match != nil {
		source.SourceReference, _ = strconv.Atoi(match[1]) // one that is too large is unknown
	}
	if remote, ok := p.remote(source.SourceReference); ok {
		return remote.File, source.SourceReference
	}
	return p.ToBuild(source.Path), source.SourceReference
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
