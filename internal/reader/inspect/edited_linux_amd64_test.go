package inspect

import (
	"strings"
	"testing"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/must"
)

func TestALineEditedInPlaceDoesNotPassForWhatWasBuilt(t *testing.T) {
	t.Parallel()
	for _, annotated := range []bool{true, false} {
		build := release(t, "shop", firstRelease, annotated)
		isVouchedFor := func(text string) bool {
			found := must.Get(build.Source(api.SourceRequest{File: "main.go", MarksOnly: true}))
			return found.Marks.Fit(text) && found.Unchecked == ""
		}
		equal(t, "a file with a changed word passes", isVouchedFor(strings.Replace(firstRelease, "weigh", "scale", 1)), false)
		equal(t, "the file that was built passes", isVouchedFor(firstRelease), annotated)
		equal(t, "the mark of a library", must.Get(build.Source(api.SourceRequest{File: "runtime/proc.go", MarksOnly: true})).Unchecked, "")
	}
}
