package hitlog

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"strconv"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/logformat"
	"lull.example/lull/internal/token"
)

// A Block has the hits of one Share. Their messages are still notes: each is written only when its hit is listed.
//
// Stored, a block is one zstd frame with three columns, of which the first two begin with their lengths: the Heads as JSON,
// five varints for each hit, and each hit's trace id and values.
type Block struct {
	// Heads has one for each of the share's Lines.
	Heads []Head
	Hits  []BlockHit

	size    int
	formats []*logformat.Format // by head; nil where there is none
}

// A Head has what the hits of one Line have in common.
type Head struct {
	File     string `json:"file"`
	Line     int    `json:"line"`
	Function string `json:"function"`
	Note     string `json:"note,omitempty"`
	Warning  string `json:"warning,omitempty"`
	Trace    string `json:"trace,omitempty"` // of hits that have none of their own
	// Format is an encoded logformat.Format, unless the hits are unread.
	Format string `json:"format,omitempty"`
}

// A BlockHit is one hit of a Block.
type BlockHit struct {
	Head   int
	Place  int    // among all of the batch's hits, from 0
	Number uint64 // in its id
	Time   int64
	Trace  token.TraceID
	Values []byte
}

// maxBlockBytes bounds a block before it is compressed. A process's whole ring of notes is less.
const maxBlockBytes = 64 << 20

var (
	packer = sync.OnceValue(func() *zstd.Encoder {
		packer, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(1<<17)) // the options are good
		return packer
	})
	unpacker = sync.OnceValue(func() *zstd.Decoder {
		unpacker, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxBlockBytes))
		return unpacker
	})
)

// Encode returns the block as it is stored.
func (b *Block) Encode() []byte {
	heads, _ := json.Marshal(b.Heads) // it has no type that can fail
	numbers, size := make([]byte, 0, 8*len(b.Hits)), 0
	before := new(BlockHit)
	for i := range b.Hits {
		hit := &b.Hits[i]
		for _, n := range [...]int64{int64(hit.Head), int64(hit.Place - before.Place), int64(hit.Number - before.Number), hit.Time - before.Time,
			int64(len(hit.Values)<<1 | count(!hit.Trace.IsZero()))} {
			numbers = binary.AppendVarint(numbers, n)
		}
		before, size = hit, size+len(hit.Values)+traceBytes*count(!hit.Trace.IsZero())
	}
	data := make([]byte, 0, 2*binary.MaxVarintLen64+len(heads)+len(numbers)+size)
	for _, column := range [][]byte{heads, numbers} {
		data = append(binary.AppendUvarint(data, uint64(len(column))), column...)
	}
	for i := range b.Hits {
		if trace := b.Hits[i].Trace; !trace.IsZero() {
			data = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(data, trace[0]), trace[1])
		}
		data = append(data, b.Hits[i].Values...)
	}
	return packer().EncodeAll(data, nil)
}

const traceBytes = 16

// ErrBadBlock says that a block is not one that Encode has made.
var ErrBadBlock = errors.New("their block is damaged")

// DecodeBlock reads what Encode wrote.
func DecodeBlock(stored []byte) (*Block, error) {
	data, err := unpacker().DecodeAll(stored, nil)
	if err != nil {
		return nil, ErrBadBlock
	}
	b := &Block{size: len(data)}
	var columns [2][]byte
	for i := range columns {
		length, n := binary.Uvarint(data)
		if n <= 0 || length > uint64(len(data)-n) {
			return nil, ErrBadBlock
		}
		columns[i], data = data[n:][:length], data[n:][length:]
	}
	if json.Unmarshal(columns[0], &b.Heads) != nil || !b.decodeHits(columns[1], data) {
		return nil, ErrBadBlock
	}
	b.formats = make([]*logformat.Format, len(b.Heads))
	for i, head := range b.Heads {
		b.formats[i], _ = logformat.Parse(head.Format) // its hits then say that they are unread
	}
	return b, nil
}

func (b *Block) decodeHits(numbers, values []byte) (ok bool) {
	b.Hits = make([]BlockHit, 0, len(numbers)/6)
	for hit := (BlockHit{}); len(numbers) > 0; b.Hits = append(b.Hits, hit) {
		var fields [5]int64
		for i := range fields {
			var n int
			if fields[i], n = binary.Varint(numbers); n <= 0 {
				return false
			}
			numbers = numbers[n:]
		}
		hit = BlockHit{Head: int(fields[0]), Place: hit.Place + int(fields[1]), Number: hit.Number + uint64(fields[2]), Time: hit.Time + fields[3]}
		length, traced := uint64(fields[4])>>1, uint64(fields[4])&1
		if uint(hit.Head) >= uint(len(b.Heads)) || fields[1] < 0 || length+traced*traceBytes > uint64(len(values)) {
			return false
		}
		if traced != 0 {
			hit.Trace, values = token.TraceID{binary.LittleEndian.Uint64(values), binary.LittleEndian.Uint64(values[8:])}, values[traceBytes:]
		}
		hit.Values, values = values[:length:length], values[length:]
	}
	return len(values) == 0
}

// Size is about how much memory a decoded block takes.
func (b *Block) Size() int {
	const bytesPerHit = 72
	return b.size + cap(b.Hits)*bytesPerHit
}

// hitOf writes out one hit. The record is that of its line.
func (b *Block) hitOf(line *Record, h *BlockHit) *api.Hit {
	hit, head := line.Hit, &b.Heads[h.Head]
	hit.ID, hit.Time, hit.Until = stemOf(line.ID)+strconv.FormatUint(h.Number, 10), time.Unix(0, h.Time).UTC(), time.Time{}
	hit.File, hit.Line, hit.Function, hit.Note, hit.Warning, hit.Trace = head.File, head.Line, head.Function, head.Note, head.Warning, head.Trace
	if !h.Trace.IsZero() {
		hit.Trace = h.Trace.String()
	}
	if !line.Skipped {
		if err := WriteMessage(&hit, b.formats[h.Head], h.Values); err != nil {
			hit.Note = Record{}.WithUnread(err.Error()).Note
		}
	}
	return &hit
}

// WriteMessage gives a hit the message and the goroutine that the stub has noted. A nil format is a damaged one.
func WriteMessage(hit *api.Hit, format *logformat.Format, values []byte) error {
	if format == nil {
		return logformat.ErrDamaged
	}
	message, goroutine, err := format.Write(values)
	hit.Message, hit.Fills, hit.Inferred, hit.Goroutine = message.Text(), message.Fills, message.Inferred, goroutine
	return err
}
