//go:build !(linux && amd64)

package launch

import (
	"fmt"
	"runtime"
)

// Exec fails: services run only on Linux on amd64.
func Exec(_ string, _ Request, _ []string, exit func(error)) {
	exit(fmt.Errorf("lull runs services on linux/amd64 only, and this is %s/%s; start the service on such a host and debug it from here", runtime.GOOS, runtime.GOARCH))
}
