package snapshot

import (
	"bytes"
	"errors"
	"testing"

	"lull.example/lull/internal/base/must"
)

func TestACheckFindsAllDamageThatAReadingWould(t *testing.T) {
	file := sample(sampleDump)
	check := func() error { return Check(t.Context(), bytes.NewReader(file), int64(len(file))) }
	must.Succeed(t, check())
	for bit := range 8 * len(file) {
		file[bit/8] ^= 1 << (bit % 8)
		if _, err := readSample(file); errors.Is(check(), ErrDamaged) != (err != nil) {
			t.Fatalf("with bit %d changed, a reading gives %v, and the check %v", bit, err, check())
		}
		file[bit/8] ^= 1 << (bit % 8)
	}
}
