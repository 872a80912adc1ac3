package limits

import "testing"

func TestRate(t *testing.T) {
	if Rate > 1 {
		t.Fail()
	}
}
