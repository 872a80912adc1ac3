package main

import (
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"regexp"
	"strings"
	"testing"
)

var (
	repository  = os.DirFS("../..")
	packageName = regexp.MustCompile("`([a-z0-9/]+)`")
)

// documentedLayers returns each package's row in the architecture's table.
func documentedLayers(t *testing.T) map[string]int {
	page, err := fs.ReadFile(repository, "docs/architecture.md")
	if err != nil {
		t.Fatal(err)
	}
	_, table, _ := strings.Cut(string(page), "| Layer | Packages in `internal` |")
	table, _, _ = strings.Cut(table, "\n\n")
	layers := map[string]int{}
	for row, line := range strings.Split(table, "\n") {
		for _, match := range packageName.FindAllStringSubmatch(line, -1) {
			if _, err := fs.Stat(repository, "internal/"+match[1]); err != nil {
				t.Errorf("docs/architecture.md names a package that is gone: %v", err)
			}
			layers[match[1]] = row
		}
	}
	return layers
}

// layerOf returns the row of the nearest folder that the table names.
func layerOf(layers map[string]int, name string) (row int, documented bool) {
	for ; name != "." && !documented; name = path.Dir(name) {
		row, documented = layers[name]
	}
	return row, documented
}

// It parses the files, so that those for other systems count too.
func TestImportsPointDown(t *testing.T) {
	layers := documentedLayers(t)
	err := fs.WalkDir(repository, "internal", func(file string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.Name() == "testdata" || entry.Name() == "node_modules":
			return fs.SkipDir
		case path.Ext(file) != ".go" || strings.HasSuffix(file, "_test.go"):
			return nil
		}
		layer, documented := layerOf(layers, strings.TrimPrefix(file, "internal/"))
		if !documented {
			t.Errorf("%s is in no layer of docs/architecture.md", file)
		}
		source, err := parser.ParseFile(token.NewFileSet(), "../../"+file, nil, parser.ImportsOnly)
		if err != nil {
			return err
		}
		for _, spec := range source.Imports {
			imported, ours := strings.CutPrefix(strings.Trim(spec.Path.Value, `"`), "lull.example/lull/internal/")
			if above, known := layerOf(layers, imported); ours && known && above < layer {
				t.Errorf("%s imports %s, which docs/architecture.md puts above it", file, imported)
			}
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
}
