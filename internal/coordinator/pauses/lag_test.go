package pauses

import (
	"strings"
	"testing"
	"time"
)

func TestAHolderIsWarnedBeforeEachMark(t *testing.T) {
	const minute = time.Minute
	for _, c := range []struct {
		lag, more, maxLag time.Duration
		want              string
	}{
		{4*minute - time.Second, lagNotice, 0, ""},
		{4 * minute, lagNotice, 0, "will pass 5 minutes"},
		{6 * minute, lagNotice, 0, "has passed 5 minutes"},
		{14 * minute, lagNotice, 0, "will pass 15 minutes"},
		{0, 20 * minute, 0, "will pass 15 minutes"},
		{0, 20 * minute, 10 * minute, "--max-lag of 10m0s"},
		{4 * minute, lagNotice, 10 * minute, "will pass 5 minutes"},
	} {
		if got := lagWarning(c.lag, c.more, c.maxLag); !strings.Contains(got, c.want) || c.want == "" && got != "" {
			t.Errorf("%+v gives %q", c, got)
		}
	}
}
