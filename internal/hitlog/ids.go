package hitlog

import (
	"encoding/binary"

	"lull.example/lull/internal/base/store"
)

var (
	indexes = store.Table[uint64]("hit-indexes") // of the hits that have entries of their own, by id
	blocks  = store.Logs[[]byte]("hit-blocks")   // of those in bundles, by the id's stem; each is a block as uvarints
)

const blockSize = 256

// A block has the indexes of one process's bundled hits in a range of numbers, and zero for its other hits.
type block [blockSize]uint64

type blockKey struct {
	stem string
	at   uint64
}

// An idIndex finds hits by their ids, within one transaction.
type idIndex struct {
	tx      *store.Tx
	loaded  map[blockKey]*block
	changed map[blockKey]bool

	lastKey blockKey // most hits are in the same block as the one before
	lastSet *block
}

func idsIn(tx *store.Tx) *idIndex {
	return &idIndex{tx: tx, loaded: map[blockKey]*block{}, changed: map[blockKey]bool{}}
}

// indexOf returns 0 if the log lacks the hit.
func (x *idIndex) indexOf(id string) uint64 {
	if index, found := indexes.Get(x.tx, id); found {
		return index
	}
	if stem, number, ok := splitID(id); ok {
		return x.load(blockKey{stem, number / blockSize})[number%blockSize]
	}
	return 0
}

func (x *idIndex) load(key blockKey) *block {
	b := x.loaded[key]
	if b != nil {
		return b
	}
	b, data := new(block), blocks.At(x.tx, key.stem, key.at)
	for i := range b {
		index, size := binary.Uvarint(data)
		if size <= 0 {
			break
		}
		b[i], data = index, data[size:]
	}
	x.loaded[key] = b
	return b
}

// setBundled takes effect on the disk at the next save. An index of 0 removes the hit.
func (x *idIndex) setBundled(stem string, number, index uint64) {
	if key := (blockKey{stem, number / blockSize}); x.lastSet == nil || key != x.lastKey {
		x.lastKey, x.lastSet, x.changed[key] = key, x.load(key), true
	}
	x.lastSet[number%blockSize] = index
}

func (x *idIndex) save() {
	for key := range x.changed {
		b := x.loaded[key]
		if *b == (block{}) {
			blocks.Delete(x.tx, key.stem, key.at)
			continue
		}
		data := make([]byte, 0, 4*blockSize)
		for _, index := range b {
			data = binary.AppendUvarint(data, index)
		}
		blocks.Put(x.tx, key.stem, key.at, data)
	}
}
