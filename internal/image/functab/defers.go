package functab

import "encoding/binary"

// Defers says where a frame keeps the calls that it has deferred with no record: a byte with a bit for each,
// and then their closures. Both are in bytes below the end of its locals, and zero if it has none.
type Defers struct{ bits, closures int }

// Defers returns the function's.
func (f Function) Defers() Defers {
	const openCodedDefers = 4
	info := f.data(openCodedDefers)
	if info == 0 {
		return Defers{}
	}
	data := f.table.View(info, 2*binary.MaxVarintLen32)
	bits, size := binary.Uvarint(data)
	closures, _ := binary.Uvarint(data[max(size, 0):])
	return Defers{int(uint32(bits)), int(uint32(closures))}
}

// Pending returns the closures that have yet to be called. It takes the bytes of a frame, which end with its return address.
func (d Defers) Pending(frame []byte) (closures []uint64) {
	end := len(frame) + localsEnd*wordSize
	if d.bits == 0 || max(d.bits, d.closures) > end {
		return nil
	}
	for i := range min(8, d.closures/wordSize) {
		if frame[end-d.bits]>>i&1 != 0 {
			closures = append(closures, binary.LittleEndian.Uint64(frame[end-d.closures+i*wordSize:]))
		}
	}
	return closures
}
