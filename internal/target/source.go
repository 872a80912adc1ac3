package target

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"strings"

	"golang.org/x/mod/modfile"
	"golang.org/x/mod/module"

	"lull.example/lull/internal/api"
)

// MaxSource is the most bytes in a source file.
const MaxSource = 4 << 20

// A SourceQuery says what is known of where a build's source file may be.
type SourceQuery struct {
	File string `json:"file"` // as the build names it
	// For a file of the main module, that module and the path in it.
	Module   string `json:"module,omitempty"`
	InModule string `json:"in_module,omitempty"`
	// For a library's file, the Go release of the build.
	GoVersion string `json:"go_version,omitempty"`
	// Sum, if the build has it, is the api.SourceSum of the file.
	Sum string `json:"sum,omitempty"`
}

// Surroundings are where a process's source may be.
type Surroundings struct {
	root string    // the way to its files, or "" if they are the host's
	near [2]string // its folder and its binary
}

func surroundingsOf(pid int) Surroundings {
	process := fmt.Sprintf("/proc/%d/", pid)
	s := Surroundings{root: process + "root"}
	for i, link := range []string{"cwd", "exe"} {
		s.near[i], _ = os.Readlink(process + link)
	}
	return s
}

// LastingSurroundings returns those that a process will leave when it ends, or nil if its files go with it.
func LastingSurroundings(pid int) *Surroundings {
	s := surroundingsOf(pid)
	its, errIts := os.Stat(s.root)
	ours, errOurs := os.Stat("/")
	if errIts != nil || errOurs != nil || !os.SameFile(its, ours) {
		return nil
	}
	return &Surroundings{near: s.near}
}

// places lists where a file may be: where it was built, in a checkout around
// a process or its binary, or in this host's Go installation.
func (q SourceQuery) places(s Surroundings) (places []string) {
	if path.IsAbs(q.File) {
		places = append(places, s.root+q.File, q.File)
	} else if q.GoVersion != "" {
		places = LibraryPlaces(q.File, q.GoVersion)
	}
	for _, near := range s.near {
		if q.Module != "" {
			if root, module := FindModule(near); module == q.Module {
				places = append(places, path.Join(root, q.InModule))
			}
		}
	}
	return places
}

// Find returns the text of the file, if this host has it near a process.
func (q SourceQuery) Find(pid int) (string, error) { return q.FindIn(surroundingsOf(pid)) }

// FindIn is Find for a process that may have ended. A build can name any file of
// the host, so one that is neither Go nor assembly is read only if the build has its sum.
func (q SourceQuery) FindIn(s Surroundings) (string, error) {
	places := q.places(s)
	if text, ok := FirstText(places, func(text string) bool { return api.SourceSum(text) == q.Sum }); ok {
		return text, nil
	}
	if text, ok := FirstText(places, func(string) bool { return path.Ext(q.File) == ".go" || path.Ext(q.File) == ".s" }); ok {
		return text, nil
	}
	return "", fmt.Errorf("the source of %s is not on the process's host, or is over %d MiB", q.File, MaxSource>>20)
}

// FindModule looks for a go.mod in a folder and those above it.
func FindModule(folder string) (root, module string) {
	for ; folder != path.Dir(folder); folder = path.Dir(folder) {
		if text, err := readText(path.Join(folder, "go.mod")); err == nil {
			return folder, modfile.ModulePath([]byte(text))
		}
	}
	return "", ""
}

func readText(name string) (string, error) {
	if stat, err := os.Stat(name); err != nil || !stat.Mode().IsRegular() || stat.Size() > MaxSource {
		return "", errors.New("not a source file")
	}
	text, err := os.ReadFile(name)
	return string(text), err
}

// FirstText returns the text from the first place that has one which is wanted.
func FirstText(places []string, wanted func(text string) bool) (string, bool) {
	for _, place := range places {
		if text, err := readText(place); err == nil && wanted(text) {
			return text, true
		}
	}
	return "", false
}

// LibraryPlaces lists where this host may have a library's file that a -trimpath build names.
func LibraryPlaces(file, goVersion string) []string {
	if module, rest, ok := strings.Cut(file, "@"); ok {
		home, _ := os.UserHomeDir()
		cache := cmp.Or(os.Getenv("GOMODCACHE"), path.Join(cmp.Or(os.Getenv("GOPATH"), path.Join(home, "go")), "pkg/mod"))
		return []string{path.Join(cache, EscapeModule(module)+"@"+rest)}
	}
	tool, _ := exec.LookPath("go")
	tool, _ = filepath.EvalSymlinks(tool)
	goroot := path.Dir(path.Dir(tool))
	if version, _ := readText(path.Join(goroot, "VERSION")); !strings.HasPrefix(version, goVersion+"\n") {
		return nil // its lines would not match
	}
	return []string{path.Join(goroot, "src", file)}
}

// EscapeModule spells a module's path as the module cache does.
func EscapeModule(name string) string {
	if escaped, err := module.EscapePath(name); err == nil {
		return escaped
	}
	return name
}
