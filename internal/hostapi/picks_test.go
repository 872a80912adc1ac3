package hostapi

import (
	"fmt"
	"strings"
	"testing"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/token"
)

func TestOnlyLikeSelectorsShareANumber(t *testing.T) {
	standing, seen := map[int]Intent{0: {}}, map[token.Pick]bool{0: true}
	for i := range token.MaxSelectors {
		id, spec := (i+1)<<16, api.BreakpointSpec{Header: api.Pairs(fmt.Sprint("customer=", i))} // ids that all ask for one number
		pick := must.Get(PickFor(id, spec, standing))
		if seen[pick] {
			t.Fatalf("selector %d got the number %d", i, pick)
		}
		standing[id], seen[pick] = Intent{BreakpointSpec: spec, Pick: pick}, true
	}
	if pick := must.Get(PickFor(7, api.BreakpointSpec{Header: "Customer=0"}, standing)); pick != standing[1<<16].Pick {
		t.Errorf("the first selector got the number %d when it was used again", pick)
	}
	if _, err := PickFor(7, api.BreakpointSpec{Query: "customer=0"}, standing); err == nil {
		t.Error("a selector past the limit was taken")
	}
}

func TestBadTermsAreRefused(t *testing.T) {
	for _, header := range []string{"name", "=value", "two words=value", "a=1\nb=2\nc=3\nd=4\ne=5", "a=" + strings.Repeat("x", maxTermBytes)} {
		if CheckOptions(api.BreakpointSpec{Header: api.Pairs(header)}) == nil {
			t.Errorf("%.40q was taken", header)
		}
	}
}
