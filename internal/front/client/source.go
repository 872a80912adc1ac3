package client

import (
	"context"
	"fmt"
	"go/build"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/mod/modfile"
	"golang.org/x/mod/module"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
)

// Source returns a file of a process's build: from this machine if it is
// there, or else from the process's host.
func Source(ctx context.Context, c *rpc.Client, process, file string) (string, error) {
	if path, ok := LocalFile(".", file); ok {
		if text, err := os.ReadFile(path); err == nil {
			return string(text), nil
		}
	}
	source, err := api.GetSource.Call(ctx, c, api.SourceRequest{Process: process, File: file})
	if err != nil {
		return "", fmt.Errorf("no source for %s; run lull inside a checkout of it (%w)", file, err)
	}
	return source.Text, nil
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
