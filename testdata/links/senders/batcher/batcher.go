// Package batcher keeps items for others, and knows of no messages.
package batcher

// A Batcher has room for two.
type Batcher struct{ items [][]byte }

// Add calls flush once the batch is full.
func (b *Batcher) Add(item []byte, flush func([][]byte)) {
	if b.items = append(b.items, item); len(b.items) >= 2 {
		flush(b.items)
		b.items = nil
	}
}

// Swap returns the batch once it is full.
func (b *Batcher) Swap(item []byte) (full [][]byte) {
	if b.items = append(b.items, item); len(b.items) >= 2 {
		full, b.items = b.items, nil
	}
	return full
}
