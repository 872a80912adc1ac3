// Package consumer gets only the data of messages, from another package.
package consumer

// Batching returns a handler that works on the first item once it has two.
func Batching(work func([]byte)) func([]byte) {
	var kept [][]byte
	return func(data []byte) {
		if kept = append(kept, data); len(kept) == 2 {
			work(kept[0])
			kept = kept[:0]
		}
	}
}
