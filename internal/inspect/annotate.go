package inspect

import (
	"archive/zip"
	"debug/buildinfo"
	"debug/elf"
	"debug/gosym"
	"encoding/json"
	"errors"
	"io"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/mod/modfile"
)

// Annotate appends to a newly linked program the lines on which its own code assigns
// to each variable, for hosts that do not have the source. Without them an optimised
// variable can show an earlier value. They go in a zip archive, which the loader
// ignores, and hold no source text but the variables' names.
//
// It must run in the program's module, and does nothing to a binary that lull cannot read.
func Annotate(binary string) error {
	file, err := os.OpenFile(binary, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	sources := ownSources(file)
	if len(sources) == 0 {
		return nil
	}
	end, err := file.Seek(0, io.SeekEnd)
	if err != nil {
		return err
	}
	archive := zip.NewWriter(file)
	archive.SetOffset(end)
	for _, name := range slices.Sorted(maps.Keys(sources)) {
		text, err := os.ReadFile(sources[name])
		if err != nil {
			continue // generated in a folder that has gone, or named by a //line comment
		}
		entry, err := archive.Create(annotationName(name))
		if err == nil {
			err = json.NewEncoder(entry).Encode(findAssignments(string(text)))
		}
		if err != nil {
			return err
		}
	}
	return errors.Join(archive.Close(), file.Close())
}

func annotationName(file string) string { return path.Join("assignments", file) }

// ownSources maps the names of a program's own Go files to their paths.
func ownSources(file *os.File) map[string]string {
	headers, err := elf.NewFile(file)
	if err != nil || headers.Section(".debug_info") == nil || headers.Section(".gopclntab") == nil {
		return nil
	}
	info, errInfo := buildinfo.Read(file)
	data, errData := headers.Section(".gopclntab").Data()
	table, errTable := gosym.NewTable(nil, gosym.NewLineTable(data, 0))
	if errors.Join(errInfo, errData, errTable) != nil || table.LookupFunc("runtime.main") == nil {
		return nil
	}
	runtimeFile, _, _ := table.PCToLine(table.LookupFunc("runtime.main").Entry)
	libraries := newLibraries(info, runtimeFile)
	folder, _ := os.Getwd()
	root, module := findModule(filepath.ToSlash(folder))
	sources := map[string]string{}
	for name := range table.Files {
		if path.Ext(name) != ".go" || libraries.contains(name) {
			continue
		}
		sources[name] = name
		if inModule, trimmed := strings.CutPrefix(name, module+"/"); trimmed && module != "" {
			sources[name] = path.Join(root, inModule)
		}
	}
	return sources
}

// annotation returns what Annotate recorded of a file, if it did.
func annotation(archive *zip.Reader, file string) (found map[string][]assignment, ok bool) {
	if archive == nil {
		return nil, false
	}
	entry, err := archive.Open(annotationName(file))
	if err != nil {
		return nil, false
	}
	defer entry.Close()
	const maxBytes = 16 << 20
	err = json.NewDecoder(io.LimitReader(entry, maxBytes)).Decode(&found)
	return found, err == nil
}

// findModule looks for a go.mod in a folder and those above it.
func findModule(folder string) (root, module string) {
	for ; folder != path.Dir(folder); folder = path.Dir(folder) {
		if text, err := readText(path.Join(folder, "go.mod")); err == nil {
			return folder, modfile.ModulePath([]byte(text))
		}
	}
	return "", ""
}

// MaxSource is the most bytes in a source file.
const MaxSource = 4 << 20

func readText(name string) (string, error) {
	if stat, err := os.Stat(name); err != nil || !stat.Mode().IsRegular() || stat.Size() > MaxSource {
		return "", errors.New("not a source file")
	}
	text, err := os.ReadFile(name)
	return string(text), err
}
