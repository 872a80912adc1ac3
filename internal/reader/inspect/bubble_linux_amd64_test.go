package inspect

import "testing"

func TestCallsSeeTheClockOfTheirGoroutinesBubble(t *testing.T) {
	t.Parallel()
	x := startWritten(t, "bubble", "unoptimised")
	x.expectShown(x.frames(x.stopAt(markIn("bubble", "stop")))[0].Place, map[string]string{
		"time.Since(begin)": "2h0m0s (7200000000000)", "time.Until(begin) == -2*time.Hour": "true", "time.Now().UTC().Year()": "2000",
	})
}
