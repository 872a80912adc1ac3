package hitlog

import (
	"cmp"
	"maps"
	"slices"

	"lull.example/lull/internal/base/store"
)

const (
	// A message has at most this many records, and ends with the first to pass this many bytes.
	messageRecords = 5_000
	messageBytes   = 4 << 20
	// MaxSentStack is the size of the largest stack that a message carries. One that was refused would hold up all later hits.
	MaxSentStack = 32 << 20
)

// Versions has the last write of each run that a disk has, for one host.
type Versions map[Run]uint64

// Covers reports whether v has every write that other has.
func (v Versions) Covers(other Versions) bool {
	for run, last := range other {
		if v[run] < last {
			return false
		}
	}
	return true
}

// A Message says what its sender has, and carries some of what the receiver lacked.
// It may be lost, repeated or late, and either side may have changed disks meanwhile.
type Message struct {
	Have  Versions `json:"have"`
	Parts []Part   `json:"parts,omitempty"`
}

// A Part is one run's writes in a range. Those of hits that have been dropped are left out.
type Part struct {
	Run     Run    `json:"run"`
	After   uint64 `json:"after"`
	Through uint64 `json:"through"`
	Items   []Item `json:"items"`
}

// An Item is one write. It has the best reading of its hit, which may be from a later one.
type Item struct {
	Number uint64 `json:"n"`
	Origin Stamp  `json:"origin,omitzero"`
	Record Record `json:"record"`
	// Bundle is only in the backups of earlier releases. The item is then the writes of those hits, which end at Number.
	Bundle *Bundle `json:"bundle,omitempty"`
}

// Offer returns the next message for a copy, given the last one heard from it, or nil.
// The copies agree once each side's Have covers the other's.
func Offer(tx *store.Tx, host string, heard *Message) Message {
	message := Message{Have: Versions{}}
	for run, last := range versions.After(tx, host, 0) {
		message.Have[Run(run)] = last
	}
	if heard == nil {
		return message
	}
	var load Load
	for _, run := range slices.Sorted(maps.Keys(message.Have)) {
		part := Part{Run: run, After: heard.Have[run], Through: message.Have[run]}
		if part.After >= part.Through || load.IsFull() {
			continue
		}
		for number, index := range writes.After(tx, run.on(host), part.After) {
			if load.IsFull() {
				part.Through = part.Items[len(part.Items)-1].Number
				break
			}
			e, _ := entries.Get(tx, index)
			if e.Bundle == nil {
				part.Items = append(part.Items, Item{Number: number, Origin: e.Origin, Record: load.Add(e.withStack(tx, index))})
				continue
			}
			for item := range unbundled(Item{Number: number, Bundle: e.Bundle}) {
				if item.Number > part.After {
					part.Items = append(part.Items, Item{Number: item.Number, Record: load.Add(item.Record)})
				}
			}
		}
		message.Parts = append(message.Parts, part)
	}
	return message
}

// A Load measures the records that go into one message.
type Load struct{ records, bytes int }

// IsFull reports whether the message must end.
func (l *Load) IsFull() bool { return l.records >= messageRecords || l.bytes > messageBytes }

// Add returns a record as it can be sent.
func (l *Load) Add(record Record) Record {
	if len(record.Stack) > MaxSentStack {
		record.Stack = nil
	}
	l.records, l.bytes = l.records+1, l.bytes+len(record.Stack)+len(record.Message)+len(record.Note)+record.Batch.Bytes()
	return record
}

// Take stores what a message adds, and returns the hits that are new.
func (l *Log) Take(tx *store.Tx, host string, message Message) (added []Record) {
	return l.takeIn(l.begin(tx), host, message)
}

func (l *Log) takeIn(change *change, host string, message Message) (added []Record) {
	tx := change.tx
	var early []Item
	for _, part := range message.Parts {
		have := versions.At(tx, host, uint64(part.Run))
		if part.After > have || part.Through <= have {
			continue // it was meant for another disk, or has come before
		}
		for item := range unbundled(part.Items...) {
			at := Stamp{part.Run, item.Number}
			if item.Number > have && change.put(item.Record, host, at, cmp.Or(item.Origin, at)) && item.Origin != (Stamp{}) {
				early = append(early, item)
			}
		}
		versions.Put(tx, host, uint64(part.Run), part.Through)
	}
	added = change.finish()
	// A reading that has come ahead of its own write is written anew. If that write is lost with the
	// sender's disk, the versions would otherwise not tell this copy from one with the worse reading.
	for _, item := range early {
		if versions.At(tx, host, uint64(item.Origin.Run)) < item.Origin.Number {
			l.Add(tx, host, item.Record)
		}
	}
	return added
}
