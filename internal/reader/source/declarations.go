package source

import (
	"bytes"
	"cmp"
	"debug/buildinfo"
	"encoding/json"
	"errors"
	"fmt"
	"go/parser"
	"go/token"
	"maps"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"

	"lull.example/lull/internal/base/goparse"
	"lull.example/lull/internal/reader/expr"
	"lull.example/lull/internal/reader/places"
)

// packageList is the annotation that has the name of each package, by its path.
const packageList = "packages.json"

func packageEntry(importPath string) string { return path.Join("packages", importPath+".json") }

// A listedPackage is what go list says of one.
type listedPackage struct {
	ImportPath, Name, Dir string
	GoFiles, CgoFiles     []string
	Module                *struct{ Path, Version string }

	linkedAs string // the import path that the linker knows, which for a program is not main
	folder   string // as the program names it
}

// trimmedFolder is what -trimpath makes of Dir.
func (p listedPackage) trimmedFolder() string {
	if p.Module == nil || p.Module.Version == "" {
		return p.linkedAs
	}
	return p.Module.Path + "@" + p.Module.Version + strings.TrimPrefix(p.linkedAs, p.Module.Path)
}

// describePackages adds the annotations that say what a program's packages declare: their constants, aliases and getters.
func (a *annotator) describePackages(file *os.File, mainFiles []string) {
	info, err := buildinfo.Read(file)
	if err != nil {
		return
	}
	packages, err := listPackages(info, mainFiles)
	if err != nil {
		warnOfLoss("expressions will not know all the program's constants and imports", err)
		return
	}
	inParallel(maps.Values(packages), a.describePackage)
	names := map[string]string{}
	for importPath, listed := range packages {
		names[importPath] = listed.Name
	}
	data, _ := json.Marshal(names)
	a.add(packageList, pack(data))
}

// textsOf returns a package's files by their base names. Only those that the compiler did not get as they are come from the disk.
func (a *annotator) textsOf(listed listedPackage) (map[string]string, error) {
	texts, compiled := map[string]string{}, a.compiled.Texts[listed.linkedAs]
	for name, text := range compiled {
		if text != "" {
			texts[path.Base(name)] = text
		}
	}
	if len(texts) > 0 && len(texts) == len(compiled) {
		return texts, nil
	}
	for _, name := range slices.Concat(listed.GoFiles, listed.CgoFiles) {
		if texts[name] == "" {
			text, err := os.ReadFile(inFolder(listed.Dir, name))
			if texts[name] = string(text); err != nil {
				return nil, err
			}
		}
	}
	return texts, nil
}

func (a *annotator) describePackage(listed listedPackage) {
	byName, err := a.textsOf(listed)
	if err != nil {
		warnOfLoss("expressions will not know the constants of "+listed.ImportPath, err)
		return
	}
	names := slices.Sorted(maps.Keys(byName))
	texts := make([]string, len(names))
	for i, name := range names {
		texts[i] = byName[name]
		a.describeCalls(path.Join(listed.folder, name), texts[i])
	}
	entry, err := a.cache.get("package", texts, func() ([]byte, error) {
		files := []expr.File{}
		for i, text := range texts {
			parsed, err := goparse.File(token.NewFileSet(), names[i], text, parser.SkipObjectResolution)
			if err != nil {
				return nil, cannotParse(err)
			}
			if found := expr.PackageNames(parsed); len(found.Declarations)+len(found.LocalTypes) > 0 {
				files = append(files, found)
			}
		}
		return json.Marshal(files)
	})
	if err != nil {
		warnOfLoss("expressions will not know the constants of "+listed.ImportPath, err)
		return
	}
	a.add(packageEntry(listed.ImportPath), entry)
}

func callsEntry(file string) string { return path.Join("calls", file) }

// describeCalls keeps those of a file that has no code, and so no digest. Its functions may have been inlined to nothing.
func (a *annotator) describeCalls(name, text string) {
	if _, hasCode := a.sources[name]; hasCode {
		return
	}
	entry, _ := a.cache.get("calls", []string{text}, func() ([]byte, error) {
		var calls places.CallGraph
		files := token.NewFileSet()
		if parsed, err := goparse.File(files, "", text, 0); err == nil { // describePackage warns of the others
			calls = places.FindPlacings(files, parsed).CallGraph
		}
		return json.Marshal(calls)
	})
	a.add(callsEntry(name), entry)
}

// inFolder leaves alone the generated main of a test, whose name is whole.
func inFolder(folder, name string) string {
	if filepath.IsAbs(name) {
		return name
	}
	return filepath.Join(folder, name)
}

// listPackages asks about a main package and all that it imports, with the build's own settings.
func listPackages(info *buildinfo.BuildInfo, mainFiles []string) (map[string]listedPackage, error) {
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
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		return nil, fmt.Errorf("go list failed: %s", bytes.TrimSpace(exit.Stderr))
	} else if err != nil {
		return nil, err
	}
	for decoder := json.NewDecoder(bytes.NewReader(out)); decoder.More(); {
		var listed listedPackage
		if err := decoder.Decode(&listed); err != nil {
			return nil, err
		}
		isOtherVersion := func(built *debug.Module) bool {
			return listed.Module != nil && listed.Module.Version != "" && built.Path == listed.Module.Path && built.Version != listed.Module.Version
		}
		if slices.ContainsFunc(info.Deps, isOtherVersion) { // as with -modfile
			listed.GoFiles, listed.CgoFiles = nil, nil
		}
		name, _, forTest := strings.Cut(listed.ImportPath, " ")
		if listed.linkedAs = name; name == info.Path {
			name = "main"
		}
		if listed.folder = filepath.ToSlash(listed.Dir); slices.Contains(info.Settings, debug.BuildSetting{Key: "-trimpath", Value: "true"}) {
			listed.folder = listed.trimmedFolder()
		}
		if _, known := list[name]; !known || forTest {
			listed.ImportPath = name
			list[name] = listed
		}
	}
	return list, nil
}
