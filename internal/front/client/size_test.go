package client

import "testing"

// `lull up` passes its options on by their strings.
func TestASizeReadsWhatItWrites(t *testing.T) {
	for text, want := range map[string]ByteSize{"1": 1, "954MB": 954 << 20, "20GB": 20 << 30, "536870912G": 1 << 59} {
		var size, again ByteSize
		if err := size.Set(text); err != nil || size != want {
			t.Errorf("%s is %d, %v", text, size, err)
		}
		if err := again.Set(size.String()); err != nil || again != want {
			t.Errorf("%s came back as %d, %v", text, again, err)
		}
	}
	for _, text := range []string{"0", "536870913G", "17179869184G", "99999999999999999999"} {
		if new(ByteSize).Set(text) == nil {
			t.Errorf("%s was accepted", text)
		}
	}
}
