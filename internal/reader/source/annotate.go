package source

import (
	"archive/zip"
	"cmp"
	"debug/buildinfo"
	"debug/elf"
	"debug/gosym"
	"encoding/json"
	"errors"
	"fmt"
	"go/token"
	"io"
	"iter"
	"maps"
	"os"
	"path"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"lull.example/lull/internal/base/goparse"
	"lull.example/lull/internal/reader/places"
	"lull.example/lull/internal/target"
	"lull.example/lull/internal/weave/addresses"
)

// Compiled is a weave.Compiled. A text that is missing or empty is taken as the disk has it.
type Compiled struct {
	Texts     map[string]map[string]string
	Addresses map[string]addresses.Uses
}

// Annotate is Compiled.Annotate for a program whose files are all as the disk has them.
func Annotate(binary string) error { return Compiled{}.Annotate(binary) }

// Annotate appends to a newly linked program a digest of each of its files, for
// hosts that do not have the source. Without it few optimised variables can be proven. They go
// in a zip archive, which the loader ignores, and hold no source text but names, hashes, constants
// and the expressions that getters return.
//
// It must run in the program's module, and does nothing to a binary that lull cannot read.
func (c Compiled) Annotate(binary string) error {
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
	a := &annotator{compiled: c, sources: sources, texts: map[string]string{}, cache: openAnnotationCache(), entries: map[string]packed{}}
	for texts := range maps.Values(c.Texts) {
		maps.Copy(a.texts, texts)
	}
	for name, uses := range c.Addresses {
		_, hasCode := sources[name]
		a.hasEscape = a.hasEscape || uses.Escapes && hasCode && !strings.HasPrefix(path.Base(name), "_") // cgo's own casts are of C's memory
	}
	defer a.cache.trim()
	var mainFiles []string
	for _, name := range slices.Sorted(maps.Keys(sources)) {
		if sources[name].main {
			mainFiles = append(mainFiles, sources[name].places[0])
		}
	}
	var declarations sync.WaitGroup
	declarations.Go(func() { a.describePackages(file, mainFiles) })
	inParallel(maps.Keys(sources), func(name string) { a.describeFile(name, sources[name]) })
	declarations.Wait()
	archive := zip.NewWriter(file)
	archive.SetOffset(end)
	for _, name := range slices.Sorted(maps.Keys(a.entries)) {
		if err := a.entries[name].addTo(archive, name); err != nil {
			return err
		}
	}
	return errors.Join(archive.Close(), file.Close())
}

// An annotator gathers the annotations of one program.
type annotator struct {
	compiled Compiled
	sources  map[string]sourceFile // its files that have code
	texts    map[string]string     // those of all its packages
	cache    annotationCache
	// hasEscape says that one of its own files may keep a pointer of the wrong type.
	hasEscape bool

	mu      sync.Mutex // guards entries
	entries map[string]packed
}

func (a *annotator) add(name string, entry packed) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.entries[name] = entry
}

// warnOfLoss writes where the go command shows it.
func warnOfLoss(what string, why error) {
	fmt.Fprintf(os.Stderr, "lull: warning: %s, since %v\n", what, why)
}

func inParallel[T any](items iter.Seq[T], do func(T)) {
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for item := range items {
		workers.Go(func() error {
			do(item)
			return nil
		})
	}
	_ = workers.Wait()
}

func (a *annotator) describeFile(name string, file sourceFile) {
	text := a.texts[name]
	if text == "" {
		var ok bool
		if text, ok = target.FirstText(file.places, func(string) bool { return true }); !ok { // a file may be generated in a folder that has gone
			return
		}
	}
	uses, isTyped := a.compiled.Addresses[name]
	isTyped = isTyped && !a.hasEscape
	entry, err := a.cache.get(fmt.Sprint("digest ", file.library, isTyped, uses.Lines), []string{text}, func() ([]byte, error) {
		found := DigestOf(text)
		found.Edges.Addresses, found.Edges.HasAllAddresses = append(found.Edges.Addresses, uses.Lines...), isTyped && found.Edges.IsKnown
		if file.library {
			found.Lines, found.Declarations = nil, nil
		}
		data, err := json.Marshal(found)
		if found.Variables == nil && path.Ext(name) == ".go" {
			_, err = goparse.File(token.NewFileSet(), name, text, 0)
		}
		return data, err
	})
	if a.add(annotationName(name), entry); err != nil {
		warnOfLoss("few variables and no constants of a file will be readable", cannotParse(err))
	}
}

func cannotParse(err error) error {
	return fmt.Errorf("lull, built with %s, cannot parse it: %w", runtime.Version(), err)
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
	if err != nil || headers.Section(".debug_info") == nil {
		return nil
	}
	functions := cmp.Or(headers.Section(".gopclntab"), headers.Section(".data.rel.ro.gopclntab")) // the second is Go 1.25's, with -buildmode=pie
	if functions == nil {
		return nil
	}
	info, errInfo := buildinfo.Read(file)
	data, errData := functions.Data()
	table, errTable := gosym.NewTable(nil, gosym.NewLineTable(data, 0))
	if errors.Join(errInfo, errData, errTable) != nil || table.LookupFunc("runtime.main") == nil {
		return nil
	}
	runtimeFile, _, _ := table.PCToLine(table.LookupFunc("runtime.main").Entry)
	libraries := places.NewLibraries(runtimeFile, info)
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
		case libraries.Contains(name):
			places = append(target.LibraryPlaces(name, info.GoVersion), path.Join(root, "vendor", dependency, inDependency))
		case trimmed && module != "":
			places = []string{path.Join(root, inModule)}
		}
		isGenerated := strings.HasPrefix(path.Base(name), "_") // by cgo, for any package, and with -trimpath in no folder
		sources[name] = sourceFile{places, libraries.Contains(name), path.Dir(name) == mainFolder && path.Ext(name) == ".go" && !isGenerated}
	}
	return sources
}
