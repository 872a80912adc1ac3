package client

import (
	"context"
	"fmt"
	"go/build"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"golang.org/x/mod/modfile"
	"golang.org/x/mod/module"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/reader/source"
)

// Source returns the file of a frame: this machine's copy if that fits the build, or else
// that of the process's host. It has a notice if neither fits, or only the host's.
func Source(ctx context.Context, c *rpc.Client, frame api.Frame) (api.Source, error) {
	path, _ := LocalFile(".", frame.File)
	return SourceNear(ctx, c, frame, path)
}

// SourceNear is Source with the path of this machine's copy, which is empty if there is none.
func SourceNear(ctx context.Context, c *rpc.Client, frame api.Frame, path string) (api.Source, error) {
	request := api.SourceRequest{Hit: frame.Hit, Process: frame.Process, File: frame.File, Sum: frame.SourceSum}
	text, errLocal := os.ReadFile(path)
	local := api.Source{Text: string(text), Marks: api.SourceMarks{Sum: frame.SourceSum}}
	if errLocal == nil && frame.SourceSum == "" {
		built, err := api.GetSource.Call(ctx, c, api.SourceRequest{Hit: frame.Hit, Process: frame.Process, File: frame.File, MarksOnly: true})
		if local.Marks, local.Unchecked = built.Marks, built.Unchecked; err != nil {
			local.Notice = fmt.Sprintf("your copy of %s could not be compared with the build: %v", filepath.Base(path), err)
		}
	}
	if errLocal == nil && local.Marks.Fit(local.Text) {
		return local, nil
	}
	remote, err := api.GetSource.Call(ctx, c, request)
	switch {
	case errLocal != nil && err != nil:
		return remote, fmt.Errorf("no source for %s; run lull inside a checkout of it (%w)", frame.File, err)
	case errLocal != nil:
	case err != nil || remote.Notice != "":
		local.Notice = api.ChangedSource(frame.File)
		return local, nil
	default:
		remote.Notice = fmt.Sprintf("your copy of %s %s, so this is the host's", filepath.Base(path), api.OtherCopy)
	}
	return remote, nil
}

// StatementOf identifies the statement on a line of a frame's file, since other builds may have another there. It is empty without the text that was built.
func StatementOf(ctx context.Context, c *rpc.Client, frame api.Frame, line int) string {
	built, err := Source(ctx, c, frame)
	if err != nil || api.SourceSum(built.Text) != frame.SourceSum {
		return ""
	}
	return source.StatementIn(built.Text, line)
}

// Locate adds what this machine knows of a breakpoint's file, if the location has its full path, or its path from here by way of a folder.
func Locate(spec *api.BreakpointSpec) {
	colon := strings.LastIndexByte(spec.Location, ':')
	file := filepath.FromSlash(spec.Location[:max(0, colon)])
	line, err := strconv.Atoi(spec.Location[colon+1:])
	if err != nil || file == filepath.Base(file) || !IsSource(file) {
		return
	}
	if text, err := os.ReadFile(file); err == nil && filepath.IsAbs(file) {
		spec.OwnCopy = source.StatementIn(string(text), line)
	}
	if file, err = filepath.Abs(file); err != nil {
		return
	}
	if root, module := enclosingModule(filepath.Dir(file)); module != "" && module != "std" {
		spec.InModule = module + filepath.ToSlash(strings.TrimPrefix(file, root))
	}
}

// LocalFile finds a file that a build names, for someone who works in dir. The
// build may have been made in another folder, or with -trimpath.
func LocalFile(dir, file string) (string, bool) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return "", false
	}
	for _, path := range candidates(dir, file) {
		if IsSource(path) {
			return path, true
		}
	}
	return "", false
}

// IsSource reports whether path is a source file on this machine. Paths come
// from services, and must not lead to any other kind of file.
func IsSource(path string) bool {
	if ext := filepath.Ext(path); ext != ".go" && ext != ".s" || strings.HasPrefix(filepath.ToSlash(path), "//") {
		return false
	}
	info, err := os.Stat(path)
	return err == nil && info.Mode().IsRegular()
}

// candidates lists where file may be, the likeliest place first.
func candidates(dir, file string) []string {
	var paths []string
	if filepath.IsAbs(file) {
		paths = append(paths, file)
	}
	if name, rest, ok := strings.Cut(file, "@"); ok { // a dependency, which no checkout holds
		if _, cached, ok := strings.Cut(name, "/pkg/mod/"); ok {
			name = cached
		} else if escaped, err := module.EscapePath(name); err == nil {
			name = escaped
		}
		return append(paths, filepath.Join(build.Default.GOPATH, "pkg", "mod", name+"@"+rest))
	}
	roots := []string{dir}
	if root, name := enclosingModule(dir); name != "" {
		roots = append(roots, root)
		if rest, ok := strings.CutPrefix(file, name+"/"); ok {
			paths = append(paths, filepath.Join(root, rest))
		}
	}
	// Each suffix keeps a folder, since a bare main.go could be anyone's.
	parts := strings.Split(strings.TrimPrefix(file, "/"), "/")
	for i := range parts[1:] {
		suffix := filepath.Join(parts[i:]...)
		for _, root := range roots {
			paths = append(paths, filepath.Join(root, suffix))
			if filepath.Base(root) == parts[i] {
				paths = append(paths, filepath.Join(filepath.Dir(root), suffix))
			}
		}
	}
	return paths
}

// enclosingModule returns the folder and name of the module around dir, if there is one.
func enclosingModule(dir string) (root, name string) {
	for {
		if data, err := os.ReadFile(filepath.Join(dir, "go.mod")); err == nil {
			return dir, modfile.ModulePath(data)
		}
		parent := filepath.Dir(dir)
		if parent == dir {
			return "", ""
		}
		dir = parent
	}
}
