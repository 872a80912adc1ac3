package cli

import (
	"encoding/json"
	"errors"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"lull.example/lull/internal/api"
)

func TestAListOfHitsThatFailsIsOneObjectThatSaysSo(t *testing.T) {
	var out strings.Builder
	in, failure := &invocation{cmd: new(cobra.Command), json: true}, errors.New(`host "a" has more`)
	in.cmd.SetOut(&out)
	err := listHits(in, func(visit func(api.Hit)) ([]string, error) {
		visit(api.Hit{ID: "1"})
		visit(api.Hit{ID: "2"})
		return nil, failure
	})
	if !errors.Is(err, failure) {
		t.Errorf("it fails with %v", err)
	}
	var list api.HitList
	if err := json.Unmarshal([]byte(out.String()), &list); err != nil || len(list.Hits) != 2 || list.Incomplete != failure.Error() {
		t.Errorf("it prints %s (%v)", out.String(), err)
	}
}
