package private

import (
	"path"
	"slices"
	"strings"

	"lull.example/lull/internal/reader/source"
)

// withBareLoads begin the paths of all the standard library's files that have a bare atomic load, in any release.
var withBareLoads = strings.Fields(`crypto/internal/entropy/ go/types/ internal/bisect/ internal/poll/ internal/runtime/ internal/testlog/
	net/http/h2_bundle.go net/http/internal/http2/ runtime/ sync/ syscall/ vendor/golang.org/x/net/quic/ vendor/golang.org/x/tools/`)

func mayHaveBareLoads(standardFile string) bool {
	return !strings.HasSuffix(standardFile, ".go") || strings.HasPrefix(path.Base(standardFile), "lull_") ||
		slices.ContainsFunc(withBareLoads, func(prefix string) bool { return strings.HasPrefix(standardFile, prefix) })
}

// edgesOf returns those of a file. It asks no host for a library's source, since a step must have the same basis once the hosts have gone.
// So those of a library are unknown, unless it is the standard one.
func (g *guide) edgesOf(file string) source.Edges {
	found, ok := g.files[file]
	if ok {
		return found
	}
	switch libraries := g.parts.Libraries; {
	case libraries.IsStandard(file):
		found.IsKnown = !mayHaveBareLoads(strings.TrimPrefix(file, libraries.Goroot))
	case !libraries.Contains(file):
		found = g.parts.Digest(file).Edges
	}
	g.files[file] = found
	return found
}
