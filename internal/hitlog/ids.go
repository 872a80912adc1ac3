package hitlog

import (
	"encoding/binary"
	"strconv"
	"strings"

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

// areNew reports whether none of a bundle's hits is in the log, or twice in the bundle.
func (x *idIndex) areNew(b *Bundle, members []member) bool {
	var (
		known   = map[blockKey]*[blockSize]bool{}
		lastKey blockKey
		isKnown *[blockSize]bool
	)
	for _, m := range members {
		if key := (blockKey{b.Shapes[m.shape].ID, m.number / blockSize}); isKnown == nil || key != lastKey {
			if known[key] == nil {
				known[key] = x.knownIn(key)
			}
			lastKey, isKnown = key, known[key]
		}
		if isKnown[m.number%blockSize] {
			return false
		}
		isKnown[m.number%blockSize] = true
	}
	return true
}

// knownIn says which of a block's numbers the log has, in bundles or not.
func (x *idIndex) knownIn(key blockKey) *[blockSize]bool {
	var isKnown [blockSize]bool
	for i, index := range x.load(key) {
		isKnown[i] = index != 0
	}
	// Ids sort as text, so the numbers of each length are searched for apart.
	for low, end := key.at*blockSize, (key.at+1)*blockSize; low < end; {
		from := strconv.FormatUint(low, 10)
		high := end - 1
		if nines, err := strconv.ParseUint(strings.Repeat("9", len(from)), 10, 64); err == nil {
			high = min(high, nines)
		}
		lastID := key.stem + strconv.FormatUint(high, 10)
		for id := range store.Table[[]byte](indexes).From(x.tx, key.stem+from) {
			if id > lastID {
				break
			}
			if stem, number, ok := splitID(id); ok && stem == key.stem && number/blockSize == key.at {
				isKnown[number%blockSize] = true
			}
		}
		low = high + 1
	}
	return &isKnown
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
