package webhook

import (
	"errors"
	"testing"

	"lull.example/lull/internal/base/knownbug"
)

func TestAnHTTPProbeTakesNoneOfAServicesMemory(t *testing.T) {
	_, plain := admit(t, "other", sample())
	_, enrolled := admit(t, "shop", sample())
	before, after := plain.Spec.Containers[0], enrolled.Spec.Containers[0]
	var showed error
	if after.LivenessProbe.Exec != nil && after.Resources.Limits.Memory().Equal(*before.Resources.Limits.Memory()) {
		showed = errors.New("an HTTP probe has become a process within the service's own limit on memory")
	}
	knownbug.Expect(t, "probe-memory-starves-service", showed)
}
