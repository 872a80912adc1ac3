package dap

import (
	"net/url"
	"path/filepath"
	"strings"

	"lull.example/lull/internal/base/lazy"
	"lull.example/lull/internal/front/client"
)

// A pathFormat is how an editor names files. Inside the adapter they are always paths.
type pathFormat string

const (
	plainPaths pathFormat = "path"
	uriPaths   pathFormat = "uri"
)

// windowsDrive matches the start of a file URI's path on Windows. The editor may run on another system than the adapter.
var windowsDrive = lazy.Regexp(`^/[A-Za-z]:/`)

// parse returns the path that an editor's name stands for. Anything but a file URI stays as it is.
func (f pathFormat) parse(name string) string {
	uri, err := url.Parse(name)
	switch {
	case f != uriPaths || err != nil || uri.Scheme != "file":
		return name
	case uri.Host != "" && uri.Host != "localhost": // a network share
		return "//" + uri.Host + uri.Path
	case windowsDrive().MatchString(uri.Path):
		return uri.Path[1:]
	}
	return uri.Path
}

// format returns the editor's name for a path.
func (f pathFormat) format(path string) string {
	if f != uriPaths {
		return path
	}
	uri := url.URL{Scheme: "file", Path: client.Slashes(path)}
	switch {
	case strings.HasPrefix(uri.Path, "//"):
		uri.Host, uri.Path, _ = strings.Cut(uri.Path[2:], "/")
	case windowsDrive().MatchString("/" + uri.Path):
		uri.Path = "/" + uri.Path
	case !strings.HasPrefix(uri.Path, "/"):
		absolute, _ := filepath.Abs(path) // it fails only if the working folder is gone, and the file with it
		uri.Path = "/" + strings.TrimPrefix(client.Slashes(absolute), "/")
	}
	return uri.String()
}
