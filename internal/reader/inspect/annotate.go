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
	"runtime"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"lull.example/lull/internal/target"
)

// Annotate appends to a newly linked program a digest of each of its files, for
// hosts that do not have the source. Without it an optimised variable is unsure. They go
// in a zip archive, which the loader ignores, and hold no source text but names, hashes, constants
// and the expressions that getters return.
//
// It must run in the program's module, and does nothing to a binary that lull cannot read.
func Annotate(binary string) error {
	file, err := os.OpenFile(binary, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	sources := sourcesOf(file)
	if len(sources) == 0 {
		return nil
	}
	end, err := file.Seek(0, io.SeekEnd)
	if err != nil {
		return err
	}
	archive := zip.NewWriter(file)
	archive.SetOffset(end)
	names := slices.Sorted(maps.Keys(sources))
	encoded := make([]chan []byte, len(names))
	for i := range encoded {
		encoded[i] = make(chan []byte, 1)
	}
	var mainFiles []string
	for _, name := range names {
		if sources[name].main {
			mainFiles = append(mainFiles, sources[name].places[0])
		}
	}
	declared := make(chan map[string][]byte, 1)
	go func() { declared <- describePackages(file, mainFiles) }()
	go func() { // beside the compression, and in its order
		var parsers errgroup.Group
		parsers.SetLimit(runtime.GOMAXPROCS(0))
		for i, name := range names {
			parsers.Go(func() error {
				defer close(encoded[i])
				// A file may be generated in a folder that has gone.
				if text, ok := target.FirstText(sources[name].places, func(string) bool { return true }); ok {
					found := digestOf(text)
					if sources[name].library {
						found.Lines, found.Declarations = nil, nil
					}
					data, _ := json.Marshal(found)
					encoded[i] <- data
				}
				return nil
			})
		}
	}()
	add := func(name string, data []byte) {
		if err == nil && data != nil {
			var entry io.Writer
			if entry, err = archive.Create(name); err == nil {
				_, err = entry.Write(data)
			}
		}
	}
	for i, name := range names {
		add(annotationName(name), <-encoded[i])
	}
	packages := <-declared
	for _, name := range slices.Sorted(maps.Keys(packages)) {
		add(name, packages[name])
	}
	return errors.Join(err, archive.Close(), file.Close())
}

func annotationName(file string) string { return path.Join("digests", file) }

// A sourceFile is where one of a program's files may be.
type sourceFile struct {
	places  []string
	library bool
	main    bool // it is in the folder of main.main
}

// sourcesOf returns a program's files, by the names that it has for them.
func sourcesOf(file *os.File) map[string]sourceFile {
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
	root, module := target.FindModule(filepath.ToSlash(folder))
	sources, mainFolder := map[string]sourceFile{}, ""
	if main := table.LookupFunc("main.main"); main != nil {
		mainFile, _, _ := table.PCToLine(main.Entry)
		mainFolder = path.Dir(mainFile)
	}
	for name := range table.Files {
		dependency, inDependency, _ := strings.Cut(name, "@")
		_, inDependency, _ = strings.Cut(inDependency, "/")
		places := []string{name}
		switch inModule, trimmed := strings.CutPrefix(name, module+"/"); {
		case path.IsAbs(name):
		case libraries.contains(name):
			places = append(target.LibraryPlaces(name, info.GoVersion), path.Join(root, "vendor", dependency, inDependency))
		case trimmed && module != "":
			places = []string{path.Join(root, inModule)}
		}
		sources[name] = sourceFile{places, libraries.contains(name), path.Dir(name) == mainFolder && path.Ext(name) == ".go"}
	}
	return sources
}

// annotation returns what Annotate recorded of a file, if it did.
func annotation(archive *zip.Reader, file string) (found digest, ok bool) {
	ok = readAnnotation(archive, annotationName(file), &found)
	return found, ok
}
