//go:build !(linux && amd64)

package doctor

import (
	"runtime"

	"lull.example/lull/internal/api"
)

// Host checks whether this machine can run services.
func Host(...int) []api.Finding {
	return []api.Finding{Findingf(api.Fine, CheckKernel, "%s/%s can debug a fleet; its services need linux/amd64", runtime.GOOS, runtime.GOARCH)}
}
