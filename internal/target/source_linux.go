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
func (s Surroundings) read(at place) (found hostFile, ok bool) {
	file, found := s.open(at)
	if file == nil {
		return found, false
	}
	defer file.Close()
	stat, err := file.Stat()
	if err != nil || stat.Size() > MaxSource {
		return found, false
	}
	text, err := io.ReadAll(io.LimitReader(file, stat.Size())) // some files in /proc never end
	found.text = string(text)
	return found, err == nil
}

// open returns a regular file, or nil, and all about it but its text.
// It walks the file's real path and follows no link, so the file that it checks is the one that it opens.
func (s Surroundings) open(at place) (file *os.File, found hostFile) {
	fd, err := unix.Open(at.root, unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, found
	}
	defer func() { _ = unix.Close(fd) }()
	realPath, ok := resolve(fd, at.path)
	if !ok {
		return nil, found
	}
	mayEnter := true
	for name := range strings.SplitSeq(strings.TrimPrefix(realPath, "/"), "/") {
		mayEnter = mayEnter && s.user.May(fd, unix.X_OK)
		next, err := unix.Openat(fd, name, unix.O_PATH|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
		if err != nil {
			return nil, found
		}
		_, fd = unix.Close(fd), next
	}
	var stat unix.Stat_t
	if unix.Fstat(fd, &stat) != nil || stat.Mode&unix.S_IFMT != unix.S_IFREG {
		return nil, found
	}
	file, _ = os.Open(pathOf(fd))
	return file, hostFile{realPath: realPath, userMayRead: mayEnter && s.user.May(fd, unix.R_OK)}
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
