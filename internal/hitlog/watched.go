package hitlog

import "lull.example/lull/internal/base/store"

// A Watched log tells of each hit that its limits take, since no other log may have it.
type Watched struct {
	Log
	// Dropped is given the writes that led to the hit, and is called in the transaction.
	Dropped func(*Record, []Stamp)
}

// Add is Log.Add.
func (w *Watched) Add(tx *store.Tx, host string, records ...Record) (added []Record) {
	return w.addIn(w.begin(tx), host, records)
}

// Take is Log.Take.
func (w *Watched) Take(tx *store.Tx, host string, message Message) (added []Record) {
	return w.takeIn(w.begin(tx), host, message)
}

func (w *Watched) begin(tx *store.Tx) *change {
	c := w.Log.begin(tx)
	c.dropped = w.Dropped
	return c
}
