//go:build !(linux && amd64)

package launch

import (
	"fmt"
	"runtime"
)

// Exec fails: services run only on Linux on amd64.
func Exec(string, Request, []string) error {
	return fmt.Errorf("lull runs services on linux/amd64 only, and this is %s/%s; start the service on such a host and debug it from here", runtime.GOOS, runtime.GOARCH)
}
