package processes

import (
	"testing"

	"lull.example/lull/internal/inject/launch"
	"lull.example/lull/internal/kube"
)

func TestAPodStartsOnlyAsItself(t *testing.T) {
	const key = kube.Key("key")
	permit := key.Permit("api", "api-1")
	for request, admitted := range map[*launch.Request]bool{
		{Group: "api", Name: "api-1", Permit: permit}:                                           true,
		{Group: "api", Name: "api-1"}:                                                           false,
		{Group: "db", Name: "api-1", Permit: permit}:                                            false,
		{Group: "api", Name: "api-2", Permit: permit}:                                           false,
		{Group: "api", Name: "api-1", Permit: permit, Probes: []string{":1=tcp://127.0.0.1:2"}}: false,
	} {
		err := vetPod(key, *request)
		if (err == nil) != admitted {
			t.Errorf("%+v gave %v", request, err)
		}
	}
}
