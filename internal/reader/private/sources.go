package private

import (
	"errors"
	"path"
	"slices"
	"strings"

	"lull.example/lull/internal/reader/source"
)

// plainPackages are some of the standard library's that have no bare atomic load in any release. So their source is not needed, which few hosts have.
var plainPackages = strings.Fields(`bufio bytes cmp container/heap container/list context encoding/base64 encoding/binary encoding/hex errors fmt
	internal/strconv internal/stringslite io iter maps math math/bits net/netip net/textproto net/url path slices sort strconv strings time
	unicode unicode/utf16 unicode/utf8`)

var errNoSource = errors.New("no host has the file as it was built")

// edgesOf returns those of a file, which lull build has noted for the program's own. It looks for the text of any other.
func (g *guide) edgesOf(file string) source.Edges {
	found, ok := g.files[file]
	if ok {
		return found
	}
	switch libraries := g.parts.Libraries; {
	case libraries.IsStandard(file):
		found.IsKnown = strings.HasSuffix(file, ".go") && slices.Contains(plainPackages, path.Dir(strings.TrimPrefix(file, libraries.Goroot)))
	case !libraries.Contains(file):
		found = g.parts.Digest(file).Edges
	}
	if !found.IsKnown {
		found, _ = g.edges.Get([2]string{string(g.parts.Memory.Identity().Build), file}, func() (source.Edges, error) { // a failure leaves them unknown
			text, ok := g.parts.BuiltSource(file)
			if !ok {
				return source.Edges{}, errNoSource
			}
			return source.EdgesOf(text), nil
		})
	}
	g.files[file] = found
	return found
}
