package target

import (
	"fmt"
	"io"
	"os"
	"strings"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/proc"
)

func userOf(pid int) *proc.User {
	user, _ := proc.UserOf(pid) // a process that has gone has no rights
	return user
}

// read reads a file with the agent's rights, and finds out whether the process's user could have.
// It walks the file's real path and follows no link, so the file that it checks is the one that it reads.
func (s Surroundings) read(at place) (found hostFile, ok bool) {
	fd, err := unix.Open(at.root, unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return found, false
	}
	defer func() { _ = unix.Close(fd) }()
	if found.realPath, ok = resolve(fd, at.path); !ok {
		return found, false
	}
	mayEnter := true
	for name := range strings.SplitSeq(strings.TrimPrefix(found.realPath, "/"), "/") {
		mayEnter = mayEnter && s.user.May(fd, unix.X_OK)
		next, err := unix.Openat(fd, name, unix.O_PATH|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
		if err != nil {
			return found, false
		}
		_, fd = unix.Close(fd), next
	}
	var stat unix.Stat_t
	if unix.Fstat(fd, &stat) != nil || stat.Mode&unix.S_IFMT != unix.S_IFREG || stat.Size > MaxSource {
		return found, false
	}
	file, err := os.Open(pathOf(fd))
	if err != nil {
		return found, false
	}
	defer file.Close()
	text, err := io.ReadAll(io.LimitReader(file, stat.Size)) // some files in /proc never end
	found.text, found.userMayRead = string(text), mayEnter && s.user.May(fd, unix.R_OK)
	return found, err == nil
}

// resolve follows a path's links as a process with that root would, and returns where they lead under that root.
func resolve(root int, path string) (string, bool) {
	how := unix.OpenHow{Flags: unix.O_PATH | unix.O_CLOEXEC, Resolve: unix.RESOLVE_IN_ROOT | unix.RESOLVE_NO_MAGICLINKS}
	fd, err := unix.Openat2(root, path, &how)
	for err == unix.EAGAIN { //nolint:errorlint // a bare errno, which says that something was renamed meanwhile
		fd, err = unix.Openat2(root, path, &how)
	}
	if err != nil {
		return "", false
	}
	defer unix.Close(fd)
	top, errTop := os.Readlink(pathOf(root))
	whole, err := os.Readlink(pathOf(fd))
	return strings.TrimPrefix(whole, top), err == nil && errTop == nil
}

func pathOf(fd int) string { return fmt.Sprint("/proc/self/fd/", fd) }
