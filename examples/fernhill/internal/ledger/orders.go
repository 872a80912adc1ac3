package ledger

import (
	"encoding/json"
	"errors"
	"io"
	"slices"
	"sync"

	"github.com/hashicorp/raft"

	"lull.example/fernhill/internal/message"
)

// orders is the replicated state: each customer's orders, sorted.
type orders struct {
	mu         sync.Mutex
	byCustomer map[string][]uint64
}

func (o *orders) Apply(entry *raft.Log) any {
	var write message.Write
	if err := json.Unmarshal(entry.Data, &write); err != nil {
		return err
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if i, found := slices.BinarySearch(o.byCustomer[write.Customer], write.Order); !found {
		o.byCustomer[write.Customer] = slices.Insert(o.byCustomer[write.Customer], i, write.Order)
	}
	return nil
}

func (o *orders) list(span message.Span) []uint64 {
	o.mu.Lock()
	defer o.mu.Unlock()
	all := o.byCustomer[span.Customer]
	first, _ := slices.BinarySearch(all, span.From)
	end, _ := slices.BinarySearch(all, span.To+1)
	return slices.Clone(all[first:max(first, end)])
}

func (o *orders) Snapshot() (raft.FSMSnapshot, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	encoded, err := json.Marshal(o.byCustomer)
	return snapshot(encoded), err
}

func (o *orders) Restore(from io.ReadCloser) error {
	o.mu.Lock()
	defer o.mu.Unlock()
	clear(o.byCustomer)
	return json.NewDecoder(from).Decode(&o.byCustomer)
}

type snapshot []byte

func (s snapshot) Persist(sink raft.SnapshotSink) error {
	if _, err := sink.Write(s); err != nil {
		return errors.Join(err, sink.Cancel())
	}
	return sink.Close()
}

func (snapshot) Release() {}
