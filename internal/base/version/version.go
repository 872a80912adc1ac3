// Package version says which lull this is.
package version

import (
	"runtime/debug"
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
