package version

import "testing"

func TestDiffer(t *testing.T) {
	for _, test := range []struct {
		a, b string
		want bool
	}{
		{"v1.0.0", "v1.0.0", false},
		{"v1.0.0", "v1.0.0+dirty", false},
		{"v1.0.0", "(devel)", false},
		{"v1.0.0", "v1.0.1", true},
		{"v0.0.0-20260101000000-aaaaaaaaaaaa", "v0.0.0-20260101000000-bbbbbbbbbbbb+dirty", true},
	} {
		if Differ(test.a, test.b) != test.want || Differ(test.b, test.a) != test.want {
			t.Errorf("%s and %s: want %v both ways", test.a, test.b, test.want)
		}
	}
}
