package proc

import (
	"io/fs"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"
)

const cgroupMount = "sys/fs/cgroup"

// Cgroups returns the folders of the cgroups through which a controller, such as "cpu", can limit a process.
func Cgroups(pid int, controller string) []string {
	dirs, _ := cgroups(os.DirFS("/"), strconv.Itoa(pid), controller)
	for i, dir := range dirs {
		dirs[i] = "/" + dir
	}
	return dirs
}

// cgroups returns a process's cgroup, and as many of those above it as can be seen.
//
// A caller in a container has only its own cgroups mounted. If it sees the machine's processes, then process 1 has the rest.
// Failing that, a container has its own cgroup as the root of its mount.
func cgroups(root fs.FS, process, controller string) (dirs []string, isVersion1 bool) {
	group, isVersion1 := cgroupName(root, process, controller)
	if group == "" {
		return nil, false
	}
	own := cgroupMount
	if isVersion1 {
		own += "/" + controller
	}
	machine, container := "proc/1/root/"+own, "proc/"+process+"/root/"+own
	exists := func(dir string) bool {
		_, err := fs.Stat(root, dir)
		return err == nil
	}
	origin := machine
	if strings.HasPrefix(group+"/", "/../") { // it is outside the caller's cgroup namespace, and named from that one's root
		origin = findFolder(root, machine, own)
	} else if exists(path.Join(own, group)) {
		return foldersUpTo(own, path.Join(own, group)), isVersion1
	}
	switch {
	case origin != "" && exists(path.Join(origin, group)):
		return foldersUpTo(machine, path.Join(origin, group)), isVersion1
	case exists(container + "/cgroup.procs"):
		return []string{container}, isVersion1
	}
	return foldersUpTo(own, path.Join(own, path.Clean(group))), isVersion1
}

// cgroupName is empty if the process has gone.
func cgroupName(root fs.FS, process, controller string) (group string, isVersion1 bool) {
	text, _ := fs.ReadFile(root, "proc/"+process+"/cgroup")
	for line := range strings.Lines(string(text)) {
		_, rest, _ := strings.Cut(strings.TrimSpace(line), ":")
		controllers, name, _ := strings.Cut(rest, ":")
		if slices.Contains(strings.Split(controllers, ","), controller) {
			return name, true
		}
		if controllers == "" {
			group = name
		}
	}
	return group, false
}

// foldersUpTo lists a folder and those above it, as far as top.
func foldersUpTo(top, dir string) (dirs []string) {
	for ; strings.HasPrefix(dir, top); dir = path.Dir(dir) {
		dirs = append(dirs, dir)
	}
	return dirs
}

// lastFound has findFolder's last answer for each folder, since a search reads all of a machine's cgroups.
var lastFound sync.Map

// findFolder returns the name that a folder has below top, or "".
func findFolder(root fs.FS, top, dir string) (found string) {
	wanted, err := fs.Stat(root, dir)
	if err != nil {
		return ""
	}
	isWanted := func(name string) bool {
		info, err := fs.Stat(root, name)
		return err == nil && os.SameFile(info, wanted)
	}
	last, _ := lastFound.Load(dir)
	if name, isKnown := last.(string); isKnown && isWanted(name) {
		return name
	}
	_ = fs.WalkDir(root, top, func(name string, entry fs.DirEntry, err error) error { // cgroups come and go meanwhile
		if err != nil || !entry.IsDir() || !isWanted(name) {
			return nil
		}
		found = name
		lastFound.Store(dir, name)
		return fs.SkipAll
	})
	return found
}
