package token

// A process makes some requests wait at a gate until the fleet can be stopped. See abi.LullGate.

import (
	"encoding/binary"
	"errors"
	"io"
	"maps"
	"slices"
	"unsafe"

	"lull.example/lull/internal/token/abi"
)

// MaxGated is the most keys that a process's gate takes.
const MaxGated = abi.LullMaxGated

// A GateKey stands for the requests with one tag, or with one trace id. Zero is none.
type GateKey uint64

// GateKey returns a key for at least the requests that s picks, or zero if there is none.
func (s Selector) GateKey() GateKey {
	switch {
	case !s.Trace.IsZero():
		return GateKey(abi.LullKeyOfTrace(abi.LullTraceID(s.Trace)))
	case s.Owner != 0:
		return GateKey(abi.LullKeyOfTag(uint32(s.Owner)))
	}
	return 0
}

// Gated has the keys of a gate. A key's value is false while some host may lack it: a request
// with a caller in the fleet may then have come past another gate, so it does not wait.
type Gated map[GateKey]bool

func gateField(core uint64, offset uintptr) uint64 {
	return core + uint64(unsafe.Offsetof(abi.LullCore{}.Gate)+offset)
}

// ConnectGate gives a process the addresses of its host's gate. Call it at the exec stop.
func ConnectGate(mem io.WriterAt, core, bell, knock, opens uint64) error {
	var gate abi.LullGate
	return errors.Join(
		writeWord(mem, gateField(core, unsafe.Offsetof(gate.Bell)), bell),
		writeWord(mem, gateField(core, unsafe.Offsetof(gate.Knock)), knock),
		writeWord(mem, gateField(core, unsafe.Offsetof(gate.Opens)), opens))
}

// SetGated takes effect with the next request. The process may run meanwhile. Keys past MaxGated are left out.
func (p *Process) SetGated(mem io.WriterAt, keys Gated) error {
	if p.core.outdated {
		return ErrOtherVersion
	}
	var gate abi.LullGate
	fields, err := readBlock(p.mem, gateField(p.coreAddr, 0), unsafe.Sizeof(gate))
	if err != nil {
		return err
	}
	table, count := fields.u64(unsafe.Offsetof(gate.Keys)), min(fields.u64(unsafe.Offsetof(gate.Count)), MaxGated)
	old := make([]uint64, count)
	if err := binary.Read(io.NewSectionReader(p.mem, int64(table), int64(count*wordSize)), binary.LittleEndian, old); err != nil {
		return err
	}
	entries := placeKeys(old, keys)
	if slices.Equal(entries, old) {
		return nil
	}
	if err := binary.Write(io.NewOffsetWriter(mem, int64(table)), binary.LittleEndian, entries); err != nil {
		return err
	}
	return writeWord(mem, gateField(p.coreAddr, unsafe.Offsetof(gate.Count)), uint64(len(entries)))
}

// placeKeys returns a gate's next entries. A key that stays keeps its place, so that no request can miss it.
func placeKeys(old []uint64, keys Gated) []uint64 {
	entries, left := make([]uint64, len(old)), maps.Clone(keys)
	place := func(i int, key GateKey) {
		if entries[i] = uint64(key); !keys[key] {
			entries[i] += abi.LullEarlyKey
		}
		delete(left, key)
	}
	for i, entry := range old {
		key := GateKey(entry &^ abi.LullEarlyKey)
		if _, stays := left[key]; stays {
			place(i, key)
		}
	}
	for key := range left {
		if !slices.Contains(entries, 0) {
			entries = append(entries, 0)
		}
		place(slices.Index(entries, 0), key)
	}
	for len(entries) > MaxGated || len(entries) > 0 && entries[len(entries)-1] == 0 {
		entries = entries[:len(entries)-1]
	}
	return entries
}

// SentFromInside returns those of some keys whose tags a caller in the fleet has added to a request, or may add.
func (p *Process) SentFromInside(keys Gated) (found []GateKey, _ error) {
	if !p.core.tags || p.core.outdated {
		return nil, nil
	}
	field, err := readBlock(p.mem, gateField(p.coreAddr, unsafe.Offsetof(abi.LullGate{}.Inside)), wordSize)
	if err != nil {
		return nil, err
	}
	var inside abi.LullTagSet
	err = binary.Read(io.NewSectionReader(p.mem, int64(field.u64(0)), int64(unsafe.Sizeof(inside))), binary.LittleEndian, inside[:])
	for key := range keys {
		tag := uint32(key >> 1)
		if word, bit := inside.Place(tag); *word&bit != 0 && uint64(key) == abi.LullKeyOfTag(tag) {
			found = append(found, key)
		}
	}
	return found, err
}

// WorksFor returns those of some keys that have a request which a goroutine handles, or was started by.
func (p *Process) WorksFor(keys Gated) (found []GateKey, _ error) {
	if !p.core.traces && !p.core.tags {
		return nil, nil
	}
	_, err := p.scan(func(paged *Process, r record) (bool, error) {
		for _, key := range paged.keysOf(r) {
			if _, isGated := keys[key]; isGated && !slices.Contains(found, key) {
				found = append(found, key)
			}
		}
		return false, nil
	})
	return found, err
}

// keysOf returns the keys of a goroutine's request, and of the one for which it makes a call.
func (p *Process) keysOf(r record) (keys []GateKey) {
	add := func(request uint64) {
		in, err := p.readInbound(request)
		if err == nil {
			keys = append(keys, Selector{Owner: in.token.Tag}.GateKey(), Selector{Trace: in.trace}.GateKey())
		}
	}
	if r.alive && r.serving != 0 {
		add(r.serving)
	}
	if r.alive && r.call.id != 0 && r.call.serving != 0 {
		add(r.call.serving)
	}
	return keys
}
