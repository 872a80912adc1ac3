package horizon

// A barrier counts the hosts that have yet to report some value.
type barrier struct {
	value   int64
	waiting int
}

// passedByLast notes that a host has gone from one value to another.
func (b *barrier) passedByLast(before, after int64) bool {
	if before >= b.value || after < b.value {
		return false
	}
	b.waiting--
	return b.waiting == 0
}
