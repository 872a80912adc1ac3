package freeze

import (
	"testing"
	"time"
)

func TestSinceIsRememberedOnlyInAPauseAndUntilAThaw(t *testing.T) {
	var c sinceCache
	expect := func(when string, isAsked bool, meanwhile func()) {
		t.Helper()
		wasAsked := false
		_, _ = c.get(1, func() (time.Time, error) {
			wasAsked = true
			meanwhile()
			return time.Unix(1, 0), nil
		})
		if wasAsked != isAsked {
			t.Errorf("%s, the holder was asked: %v", when, wasAsked)
		}
	}
	nothing := func() {}
	expect("outside a pause", true, nothing)
	expect("again", true, nothing)
	c.beginPause()
	expect("in a pause", true, nothing)
	expect("again in that", false, nothing)
	end := c.beginThaw(false)
	expect("in a thaw", true, nothing)
	expect("as that ends", true, end)
	expect("after an answer that a thaw overtook", true, nothing)
	expect("after a fresh one", false, nothing)
	c.beginThaw(true)()
	expect("after the pause", true, nothing)
	expect("again after that", true, nothing)
}
