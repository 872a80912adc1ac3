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
	"lull.example/lull/internal/base/proc"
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
	root string    // the way to its files
	near [2]string // its folder and its binary
	user *proc.User
}

func surroundingsOf(pid int) Surroundings {
	process := fmt.Sprintf("/proc/%d/", pid)
	s := Surroundings{root: process + "root", user: userOf(pid)}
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
	return &Surroundings{root: "/", near: s.near, user: s.user}
}

// A place is a path under the root folder of a process, or of the agent.
type place struct{ root, path string }

// A hostFile is what an agent has found at a place.
type hostFile struct {
	text, realPath string
	userMayRead    bool // the user of the process could have read it too
}

func (f hostFile) isCode() bool { return path.Ext(f.realPath) == ".go" || path.Ext(f.realPath) == ".s" }

// places lists where a file may be: where it was built, in a checkout around
// a process or its binary, or in this host's Go installation.
func (q SourceQuery) places(s Surroundings) (places []place) {
	if path.IsAbs(q.File) {
		places = append(places, place{s.root, q.File}, place{"/", q.File})
	} else if q.GoVersion != "" {
		for _, file := range LibraryPlaces(q.File, q.GoVersion) {
			places = append(places, place{"/", file})
		}
	}
	readModule := func(name string) (string, bool) {
		file, ok := s.read(place{"/", name})
		return file.text, ok && (file.userMayRead || path.Base(file.realPath) == "go.mod")
	}
	for _, near := range s.near {
		if q.Module != "" {
			if root, module := findModule(near, readModule); module == q.Module {
				places = append(places, place{"/", path.Join(root, q.InModule)})
			}
		}
	}
	return places
}

// Find returns the text of the file, if this host has it near a process.
func (q SourceQuery) Find(pid int) (string, error) { return q.FindIn(surroundingsOf(pid)) }

// FindIn is Find for a process that may have ended. A build or a link can name any file of the host. So a file that
// is neither Go nor assembly, or that the process's user may not read, is given only if its sum shows that it was built from.
func (q SourceQuery) FindIn(s Surroundings) (string, error) {
	var unproven []string
	for _, at := range q.places(s) {
		switch file, ok := s.read(at); {
		case !ok:
		case api.SourceSum(file.text) == q.Sum && (file.userMayRead || file.isCode()):
			return file.text, nil
		case file.userMayRead && file.isCode():
			unproven = append(unproven, file.text)
		}
	}
	if len(unproven) > 0 {
		return unproven[0], nil
	}
	return "", fmt.Errorf("the source of %s is not on the process's host, or is over %d MiB, or the process's user may not read it", q.File, MaxSource>>20)
}

// FindModule looks for a go.mod in a folder and those above it.
func FindModule(folder string) (root, module string) {
	return findModule(folder, func(name string) (string, bool) {
		text, err := readText(name)
		return text, err == nil
	})
}

func findModule(folder string, read func(name string) (string, bool)) (root, module string) {
	for ; folder != path.Dir(folder); folder = path.Dir(folder) {
		if text, ok := read(path.Join(folder, "go.mod")); ok {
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
