package inspect

import (
	"errors"
	"strings"
	"testing"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/knownbug"
	"lull.example/lull/internal/base/must"
)

func TestALineEditedInPlaceDoesNotFitItsPlainBuild(t *testing.T) {
	t.Parallel()
	marks := must.Get(release(t, "shop", firstRelease, false).Source(api.SourceRequest{File: "main.go", MarksOnly: true})).Marks
	var showed error
	if marks.Fit(strings.Replace(firstRelease, "weigh", "scale", 1)) {
		showed = errors.New("a file with a changed word passes for the one that was built")
	}
	knownbug.Expect(t, "edited-source-unmarked", showed)
}
