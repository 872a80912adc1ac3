package restore

import (
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/statefile"
	"lull.example/lull/internal/home"
)

// A restore unpacks into one folder, and moves what was there before into another. They are in the home, and also
// in each of its folders that is on another disk.
const stagingName, asidePrefix = "restoring", "before-restore-"

// contents names what a folder has, but for a restore's own folders.
func contents(folder string) (names []string, err error) {
	entries, err := os.ReadDir(folder)
	for _, entry := range entries {
		if name := entry.Name(); name != stagingName && !strings.HasPrefix(name, asidePrefix) && name != "lost+found" {
			names = append(names, name)
		}
	}
	return names, err
}

// isElsewhere reports whether a home's folder is a link that leads somewhere, or a volume of its own. Such a folder stays in its place.
func isElsewhere(folder string) bool {
	_, notLink := os.Readlink(folder)
	var stat unix.Statx_t
	return unix.Statx(unix.AT_FDCWD, folder, 0, 0, &stat) == nil && (notLink == nil || stat.Attributes&unix.STATX_ATTR_MOUNT_ROOT != 0)
}

// stage makes an empty home, each of whose folders is on the same disk as the real one's.
func stage(h home.Home) (home.Home, error) {
	staged := home.Home(h.Path(stagingName))
	err := errors.Join(unstage(h), statefile.MakeFolder(string(staged)))
	for _, folder := range folders(h) {
		if err == nil && isElsewhere(folder) {
			inner, pathErr := filepath.Abs(filepath.Join(folder, stagingName))
			err = errors.Join(pathErr, statefile.MakeFolder(inner), os.Symlink(inner, staged.Path(filepath.Base(folder))))
		}
	}
	return staged, err
}

func unstage(h home.Home) (err error) {
	for _, folder := range append(folders(h), string(h)) {
		err = errors.Join(err, os.RemoveAll(filepath.Join(folder, stagingName)))
	}
	return err
}

// takePlace moves the database out first and in last. A home that is left between the two answers nothing, and can be restored again.
func takePlace(staged, h home.Home) (err error) {
	asideName := asidePrefix + time.Now().UTC().Format("20060102T150405.000000")
	kept := []string{h.Path(asideName)}
	move := func(path, into string) {
		if _, missing := os.Lstat(path); err == nil && !errors.Is(missing, fs.ErrNotExist) {
			err = errors.Join(statefile.MakeFolder(into), statefile.Rename(path, filepath.Join(into, filepath.Base(path))))
		}
	}
	moveContents := func(folder, into string) {
		names, readErr := contents(folder)
		err = errors.Join(err, readErr)
		for _, name := range names {
			move(filepath.Join(folder, name), into)
		}
	}
	for _, path := range []string{h.CoordinatorDB(), h.CoordinatorLog(), h.KnownCoordinators(), h.Path(lastRunFile)} {
		move(path, kept[0])
	}
	for _, folder := range folders(h) {
		next := staged.Path(filepath.Base(folder))
		if isElsewhere(folder) {
			kept = append(kept, filepath.Join(folder, asideName))
			moveContents(folder, filepath.Join(folder, asideName))
			moveContents(next, folder)
			continue
		}
		if _, notLink := os.Readlink(folder); notLink == nil { // its disk is lost
			err = errors.Join(err, os.Remove(folder))
		}
		move(folder, kept[0])
		move(next, string(h))
	}
	if key, missing := os.ReadFile(h.Identity()); err == nil && missing == nil { // a home with no key would found a new fleet
		err = statefile.Write(home.Home(kept[0]).Identity(), key)
	}
	move(staged.Identity(), string(h))
	move(staged.CoordinatorDB(), string(h))
	if err == nil {
		slog.Info("restored the backup; remove what the home had before, once you no longer need it", "kept", strings.Join(kept, " "))
	}
	return err
}
