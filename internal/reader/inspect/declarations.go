package inspect

import (
	"archive/zip"
	"bytes"
	"cmp"
	"debug/buildinfo"
	"encoding/json"
	"go/parser"
	"go/token"
	"io"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"lull.example/lull/internal/reader/expr"
)

// packageList is the annotation that has the name of each package, by its path.
const packageList = "packages.json"

func packageEntry(importPath string) string { return path.Join("packages", importPath+".json") }

// A listedPackage is what go list says of one.
type listedPackage struct {
	ImportPath, Name, Dir string
	GoFiles, CgoFiles     []string
	Module                *struct{ Path, Version string }
}

// describePackages returns the annotations that say what a program's packages declare: their
// constants, aliases and getters. It has none if the go command cannot list the program.
func describePackages(file *os.File, mainFiles []string) map[string][]byte {
	info, err := buildinfo.Read(file)
	if err != nil {
		return nil
	}
	var mu sync.Mutex
	entries, names := map[string][]byte{}, map[string]string{}
	var parsers errgroup.Group
	parsers.SetLimit(runtime.GOMAXPROCS(0))
	for _, listed := range listPackages(info, mainFiles) {
		names[listed.ImportPath] = listed.Name
		parsers.Go(func() error {
			files := []expr.File{}
			for _, name := range slices.Concat(listed.GoFiles, listed.CgoFiles) {
				parsed, err := parser.ParseFile(token.NewFileSet(), inFolder(listed.Dir, name), nil, parser.SkipObjectResolution)
				if err != nil {
					return nil
				}
				if found := expr.PackageNames(parsed); len(found.Declarations) > 0 {
					files = append(files, found)
				}
			}
			data, _ := json.Marshal(files)
			mu.Lock()
			defer mu.Unlock()
			entries[packageEntry(listed.ImportPath)] = data
			return nil
		})
	}
	_ = parsers.Wait()
	if len(names) > 0 {
		entries[packageList], _ = json.Marshal(names)
	}
	return entries
}

// inFolder leaves alone the generated main of a test, whose name is whole.
func inFolder(folder, name string) string {
	if filepath.IsAbs(name) {
		return name
	}
	return filepath.Join(folder, name)
}

// listPackages asks about a main package and all that it imports, with the build's own settings.
func listPackages(info *buildinfo.BuildInfo, mainFiles []string) map[string]listedPackage {
	command := exec.Command("go", "list", "-deps", "-json=ImportPath,Name,Dir,GoFiles,CgoFiles,Module")
	command.Env = append(os.Environ(), "GOPROXY=off")
	for _, setting := range info.Settings {
		if setting.Key == "-tags" || setting.Key == "-race" {
			command.Args = append(command.Args, setting.Key+"="+setting.Value)
		} else if strings.HasPrefix(setting.Key, "GO") || setting.Key == "CGO_ENABLED" {
			command.Env = append(command.Env, setting.Key+"="+setting.Value)
		}
	}
	switch tested, isTest := strings.CutSuffix(info.Path, ".test"); {
	case info.Path == "command-line-arguments" && len(mainFiles) > 0:
		command.Args = append(command.Args, mainFiles...)
	case isTest:
		command.Args = append(command.Args, "-test", "--", tested)
	default:
		command.Args = append(command.Args, "--", cmp.Or(info.Path, "?"))
	}
	list := map[string]listedPackage{}
	out, err := command.Output()
	for decoder := json.NewDecoder(bytes.NewReader(out)); err == nil; {
		var listed listedPackage
		if err = decoder.Decode(&listed); err != nil {
			break
		}
		isOtherVersion := func(built *debug.Module) bool {
			return listed.Module != nil && listed.Module.Version != "" && built.Path == listed.Module.Path && built.Version != listed.Module.Version
		}
		if slices.ContainsFunc(info.Deps, isOtherVersion) { // as with -modfile
			listed.GoFiles, listed.CgoFiles = nil, nil
		}
		name, _, forTest := strings.Cut(listed.ImportPath, " ")
		if name == info.Path {
			name = "main"
		}
		if _, known := list[name]; !known || forTest {
			listed.ImportPath = name
			list[name] = listed
		}
	}
	return list
}

// readAnnotation decodes one that Annotate wrote, if it did.
func readAnnotation(archive *zip.Reader, name string, into any) bool {
	if archive == nil {
		return false
	}
	entry, err := archive.Open(name)
	if err != nil {
		return false
	}
	defer entry.Close()
	const maxBytes = 16 << 20
	return json.NewDecoder(io.LimitReader(entry, maxBytes)).Decode(into) == nil
}
