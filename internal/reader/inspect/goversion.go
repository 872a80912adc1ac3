package inspect

import (
	"fmt"

	"github.com/go-delve/delve/pkg/goversion"
)

// A VersionError says that a binary's Go release cannot be read.
type VersionError struct{ Version string }

func (e *VersionError) Error() string {
	return fmt.Sprintf("the binary was built with %s, which lull cannot read: rebuild it with Go 1.%d to 1.%d",
		e.Version, goversion.MinSupportedVersionOfGoMinor, goversion.MaxSupportedVersionOfGoMinor)
}

// CheckVersion returns a *VersionError unless programs of a Go release can be read.
func CheckVersion(version string) error {
	v, ok := goversion.Parse(version)
	if !ok || v.Major != 1 || v.Minor < goversion.MinSupportedVersionOfGoMinor || v.Minor > goversion.MaxSupportedVersionOfGoMinor {
		return &VersionError{version}
	}
	return nil
}
