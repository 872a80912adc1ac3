package locations

import (
	"path"

	"lull.example/lull/internal/target"
)

// NeededSources returns the queries for the Go files of the modules that have no annotations.
func (b *Build) NeededSources() (own, libraries []target.SourceQuery) {
	for _, file := range b.Table.Files() {
		switch {
		case path.Ext(file) != ".go" || !b.Annotations[b.moduleWith(file)].IsEmpty():
		case b.Libraries.Contains(file):
			libraries = append(libraries, b.sourceQuery(file))
		default:
			own = append(own, b.sourceQuery(file))
		}
	}
	return own, libraries
}
