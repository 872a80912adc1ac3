//go:build ignore

package anyqueue

const lullSumLen = 4

// lullSum lets a receiver notice that a token has been passed on to another place, or with another body.
func lullSum(place string, data []byte) string {
	const letters, prime, longest = 26, 16777619, 4 << 10
	sum := uint32(len(data))
	for i := 0; i < len(place); i++ {
		sum = (sum ^ uint32(place[i])) * prime
	}
	for i := 0; i < len(data) && i < longest; i++ {
		sum = (sum ^ uint32(data[i])) * prime
	}
	var text [lullSumLen]byte
	for i := range text {
		text[i], sum = 'a'+byte(sum%letters), sum/letters
	}
	return string(text[:])
}
