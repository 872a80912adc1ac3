// Package segment keeps bulk bytes on the machines that make them, so that they need not pass the leader.
//
// A segment is a file that is only appended to. One Writer fills it with blocks, and an Extent names each block.
// Every block is sealed with the segment's own key, and has a checksum that needs no key. So any Store can hold, check and
// pass on a copy, while only the writer, the coordinators and their readers can open it. Deleting the key from the
// coordinators' index erases every copy.
//
// Package placement decides which stores hold each segment, and coordinator/segments carries that out.
package segment

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
)

// An ID names a segment. Its first byte is its Kind, and the rest is random.
type ID uint64

// String returns the name of the segment's file.
func (id ID) String() string { return fmt.Sprintf("%016x", uint64(id)) }

// Kind returns the segment's.
func (id ID) Kind() Kind { return Kind(id >> kindShift) }

const kindShift = 56

// A Kind says what a segment holds, and so who decides how long it stays.
type Kind uint8

// Kinds. The numbers are stored.
const (
	Heaps    Kind = 1 // one copy of a whole process
	Requests Kind = 2 // the pages of many snapshots' own requests
	Hits     Kind = 3 // blocks of hits
	Floods   Kind = 4 // large blocks of hits, which are dropped sooner, so that a quieter user's do not keep them on the disk
	Builds   Kind = 5 // a binary that runs no more
)

// A Key seals one segment.
type Key [32]byte

// An Extent is the place of one block. Its Size includes the block's Overhead.
type Extent struct {
	Segment ID    `json:"segment"`
	Offset  int64 `json:"offset"`
	Size    int64 `json:"size"`
}

// End returns the offset after the extent.
func (e Extent) End() int64 { return e.Offset + e.Size }

// A Receipt says that the first Length bytes of a segment are on its writer's disk. It has the key, so it is only for the coordinators.
type Receipt struct {
	ID     ID    `json:"id"`
	Key    Key   `json:"key"`
	Length int64 `json:"length"`
}

// Reasons that a block cannot be written or read.
var (
	ErrFull        = errors.New("there is no room")
	ErrDamaged     = errors.New("it is damaged")
	ErrMissing     = errors.New("this disk does not have it")
	ErrLost        = errors.New("every copy of it is lost")
	ErrUnreachable = errors.New("no machine that has it answers")
)

// A frame is a block as it is stored: the size of the sealed block (4 bytes), a CRC-32C (4), and the sealed block.
// The checksum also covers the frame's segment and offset, so a frame that is in the wrong place is damaged.
const (
	headerBytes = 8
	// Overhead is how much larger a frame is than its block.
	Overhead = headerBytes + 16
	// MaxBlock is the most bytes in a block.
	MaxBlock = 32 << 20
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func checksum(id ID, offset int64, sealed []byte) uint32 {
	place := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(make([]byte, 0, 16), uint64(id)), uint64(offset))
	return crc32.Update(crc32.Checksum(place, castagnoli), castagnoli, sealed)
}

func (k Key) cipher() cipher.AEAD {
	block, _ := aes.NewCipher(k[:]) // only another size of key is an error
	aead, _ := cipher.NewGCM(block)
	return aead
}

// nonce is never used twice with a key, since no offset is written twice.
func nonce(offset int64) []byte {
	return binary.LittleEndian.AppendUint64(make([]byte, 4, 12), uint64(offset))
}

// appendFrame adds the frame of a block that is to be at an offset.
func appendFrame(frames []byte, aead cipher.AEAD, id ID, offset int64, block []byte) []byte {
	start := len(frames)
	frames = aead.Seal(append(frames, make([]byte, headerBytes)...), nonce(offset), block, nil)
	sealed := frames[start+headerBytes:]
	binary.LittleEndian.PutUint32(frames[start:], uint32(len(sealed)))
	binary.LittleEndian.PutUint32(frames[start+4:], checksum(id, offset, sealed))
	return frames
}

// frameSize returns the size that a frame's header claims, or 0 if no frame has that header.
func frameSize(data []byte) int {
	if len(data) < headerBytes {
		return 0
	}
	size := headerBytes + int(binary.LittleEndian.Uint32(data))
	if size < Overhead || size > MaxBlock+Overhead {
		return 0
	}
	return size
}

// soundFrames cuts some bytes from an offset of a segment before the first frame that is damaged or not whole.
func soundFrames(id ID, offset int64, data []byte) []byte {
	for end := 0; ; {
		rest := data[end:]
		size := frameSize(rest)
		if size == 0 || size > len(rest) || binary.LittleEndian.Uint32(rest[4:]) != checksum(id, offset+int64(end), rest[headerBytes:size]) {
			return data[:end]
		}
		end += size
	}
}

// open returns the block in the frame at an extent. It overwrites the frame.
func (k Key) open(at Extent, frame []byte) ([]byte, error) {
	if size := frameSize(frame); size == 0 || size != len(frame) || int64(size) != at.Size {
		return nil, ErrDamaged
	}
	block, err := k.cipher().Open(frame[headerBytes:headerBytes], nonce(at.Offset), frame[headerBytes:], nil)
	if err != nil {
		return nil, ErrDamaged
	}
	return block, nil
}
