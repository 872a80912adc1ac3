package taking

import (
	"hash/crc32"
	"sync"

	"lull.example/lull/internal/snapshot"
)

// knownLimit bounds the chunks in each of the two generations of knownChunks. They stand for 16 GiB of memory, and take about 20 MB.
const knownLimit = 1 << 18

// knownChunks says where each process's last copy has its chunks, so that those which have not changed need not be sent or packed again.
// It only saves work: every snapshot's file has all its own chunks. Its zero value is ready.
type knownChunks struct {
	mu         sync.Mutex
	young, old map[uint64]*lastCopy // by incarnation
	inYoung    int
}

// A lastCopy does not change.
type lastCopy struct {
	file   string
	chunks map[snapshot.Sum]packedChunk
}

type packedChunk struct {
	block snapshot.Block
	check uint32 // so that damage to one file does not spread to the next
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func checkOf(block []byte) uint32 { return crc32.Checksum(block, castagnoli) }

func (k *knownChunks) get(incarnation uint64) *lastCopy {
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, generation := range []map[uint64]*lastCopy{k.young, k.old} {
		if last := generation[incarnation]; last != nil {
			return last
		}
	}
	return new(lastCopy)
}

func (k *knownChunks) set(incarnation uint64, last *lastCopy) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if replaced := k.young[incarnation]; replaced != nil {
		k.inYoung -= len(replaced.chunks)
	}
	if k.inYoung += len(last.chunks); k.young == nil || k.inYoung > knownLimit {
		k.old, k.young, k.inYoung = k.young, map[uint64]*lastCopy{}, len(last.chunks)
	}
	k.young[incarnation] = last
}
