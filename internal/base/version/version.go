// Package version says which lull this is.
package version

import (
	"runtime/debug"
	"strings"
)

// unknown is the version of a build from source with no version control.
const unknown = "(devel)"

// release is set by the release build.
var release string

// String returns the release, or the module's version for a build from source.
func String() string {
	if release != "" {
		return release
	}
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
		return info.Main.Version
	}
	return unknown
}

// Differ reports whether two versions are known to be different releases or
// commits. What follows a plus sign, such as +dirty, does not count.
func Differ(a, b string) bool {
	a, _, _ = strings.Cut(a, "+")
	b, _, _ = strings.Cut(b, "+")
	return a != b && a != unknown && b != unknown
}
