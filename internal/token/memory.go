package token

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"strings"
	"unsafe"

	"lull.example/lull/internal/base/goruntime"
	"lull.example/lull/internal/token/abi"
)

// This file decodes the structures of package abi from another process. They
// hold pointers that mean nothing here, so they are read field by field.

type block []byte

func readBlock(mem io.ReaderAt, addr uint64, size uintptr) (block, error) {
	b := make(block, size)
	if _, err := mem.ReadAt(b, int64(addr)); err != nil {
		return nil, fmt.Errorf("read call records at %#x: %w", addr, err)
	}
	return b, nil
}

func (b block) u64(offset uintptr) uint64 { return binary.LittleEndian.Uint64(b[offset:]) }
func (b block) u32(offset uintptr) uint32 { return binary.LittleEndian.Uint32(b[offset:]) }

const wordSize = 8

func readWord(mem io.ReaderAt, addr uint64) (uint64, error) {
	b, err := readBlock(mem, addr, wordSize)
	if err != nil {
		return 0, err
	}
	return b.u64(0), nil
}

// bytesOf returns the memory of structures that have only numbers. They have the same layout here as in the process.
func bytesOf[T any](values []T) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(values))), len(values)*int(unsafe.Sizeof(*new(T))))
}

// readValue fills such structures.
func readValue[T any](mem io.ReaderAt, addr uint64, values []T) error {
	if len(values) == 0 {
		return nil
	}
	_, err := mem.ReadAt(bytesOf(values), int64(addr))
	if err != nil {
		return fmt.Errorf("read call records at %#x: %w", addr, err)
	}
	return nil
}

// compatibleSince is the first version that has every field where this one has it.
const compatibleSince = 9

// longHoldsSince is the first version that tells a snapshot's hold on a reply from a capture's.
const longHoldsSince = 10

type core struct {
	incarnation                           Incarnation
	serves, fetches, traces, outdated     bool
	hasLongHolds                          bool
	stateOffset, goidOffset, statusOffset uint64
	gSize                                 uint64 // of the part that is read
	allGs, allGCount                      uint64
}

// recordSize is less than that of an abi.LullRecord in an older lull's snapshot.
func (c core) recordSize() uintptr {
	if c.outdated {
		return unsafe.Offsetof(abi.LullRecord{}.Got)
	}
	return unsafe.Sizeof(abi.LullRecord{})
}

func readCore(mem io.ReaderAt, addr uint64) (core, error) {
	var c abi.LullCore
	b, err := readBlock(mem, addr, unsafe.Offsetof(c.Clock)) // the rest is only for the process
	if err != nil {
		return core{}, err
	}
	if string(b[:len(c.Magic)]) != abi.LullMagic {
		return core{}, ErrNotWoven
	}
	version := b.u64(unsafe.Offsetof(c.Version))
	if version < abi.LullOldestVersion || version > abi.LullVersion {
		return core{}, ErrOtherVersion
	}
	found := core{
		incarnation:  Incarnation(b.u64(unsafe.Offsetof(c.Incarnation))),
		serves:       b.u64(unsafe.Offsetof(c.Serves)) != 0,
		fetches:      version >= compatibleSince && b.u64(unsafe.Offsetof(c.Fetches)) != 0,
		outdated:     version < compatibleSince,
		hasLongHolds: version >= longHoldsSince,
		traces:       b.u64(unsafe.Offsetof(c.Traces)) != 0,
		stateOffset:  b.u64(unsafe.Offsetof(c.StateOffset)),
		goidOffset:   b.u64(unsafe.Offsetof(c.GoidOffset)),
		statusOffset: b.u64(unsafe.Offsetof(c.StatusOffset)),
		allGs:        b.u64(unsafe.Offsetof(c.AllGs) + wordSize), // the interface's data word
		allGCount:    b.u64(unsafe.Offsetof(c.AllGCount)),
	}
	const maxGSize = 4096
	if found.gSize = max(found.stateOffset, found.goidOffset, found.statusOffset); found.gSize > maxGSize {
		return core{}, fmt.Errorf("the call records at %#x are damaged", addr)
	}
	found.gSize = max(found.gSize+wordSize, found.stateOffset+uint64(unsafe.Sizeof(abi.LullG{})))
	return found, nil
}

// record is a goroutine's abi.LullG and abi.LullRecord, with the fields of its g that identify it.
type record struct {
	Goroutine
	addr                    uint64
	alive, handler, spawned bool
	acting, inTurn          bool
	serving, mark, open     uint64
	turn, joins, messages   uint32
	starter                 moment
	job                     moment // who sent it that
	call                    call
	asked                   asked
	sample                  uint64
}

// moment is an abi.LullMoment, or zero for none.
type moment struct {
	g           uint64
	turn, joins uint32
}

// call is an abi.LullCall.
type call struct {
	id, serving, open uint64
	proven, sends     bool
	span              uint32
}

func (p *Process) readRecord(addr uint64) (record, error) {
	g, err := readBlock(p.mem, addr, uintptr(p.core.gSize))
	if err != nil {
		return record{}, err
	}
	var s abi.LullRecord
	inG := g[p.core.stateOffset:]
	state, stateAddr := make(block, unsafe.Sizeof(s)), inG.u64(unsafe.Offsetof(abi.LullG{}.Record))
	if stateAddr != 0 {
		if _, err := p.mem.ReadAt(state[:p.core.recordSize()], int64(stateAddr)); err != nil {
			return record{}, fmt.Errorf("read call records at %#x: %w", stateAddr, err)
		}
	}
	var job moment
	if inG[unsafe.Offsetof(abi.LullG{}.Jobs)]&abi.LullHasJob != 0 {
		sender := state[unsafe.Offsetof(s.Job):]
		job = moment{g: sender.u64(unsafe.Offsetof(s.Job.G)), turn: sender.u32(unsafe.Offsetof(s.Job.Turn))}
	}
	inCall, starter := state[unsafe.Offsetof(s.Call):], state[unsafe.Offsetof(s.Starter):]
	if state[unsafe.Offsetof(s.Started)] == 0 {
		starter = make(block, unsafe.Sizeof(s.Starter))
	}
	status := g.u32(uintptr(p.core.statusOffset)) &^ goruntime.StatusScanBit
	return record{
		Goroutine: Goroutine{Addr: addr, ID: g.u64(uintptr(p.core.goidOffset))},
		addr:      stateAddr,
		alive:     goruntime.IsAlive(uint64(status)),
		handler:   state[unsafe.Offsetof(s.Handler)] != 0,
		acting:    inG[unsafe.Offsetof(abi.LullG{}.Acting)] != 0,
		inTurn:    inG[unsafe.Offsetof(abi.LullG{}.Jobs)]&abi.LullInTurn != 0,
		spawned:   state[unsafe.Offsetof(s.Spawned)] != 0,
		serving:   inG.u64(unsafe.Offsetof(abi.LullG{}.Serving)),
		mark:      state.u64(unsafe.Offsetof(s.Step)),
		open:      state.u64(unsafe.Offsetof(s.Open)),
		turn:      state.u32(unsafe.Offsetof(s.Turn)),
		joins:     state.u32(unsafe.Offsetof(s.Joins)),
		messages:  uint32(state[unsafe.Offsetof(s.Messages)]),
		job:       job,
		asked:     state[unsafe.Offsetof(s.Asked):].asked(),
		sample:    state.u64(unsafe.Offsetof(s.Sample)),
		starter: moment{
			g:     starter.u64(unsafe.Offsetof(s.Starter.G)),
			turn:  starter.u32(unsafe.Offsetof(s.Starter.Turn)),
			joins: starter.u32(unsafe.Offsetof(s.Starter.Joins)),
		},
		call: call{
			id:      inCall.u64(unsafe.Offsetof(s.Call.ID)),
			serving: inCall.u64(unsafe.Offsetof(s.Call.Serving)),
			open:    inCall.u64(unsafe.Offsetof(s.Call.Open)),
			proven:  inCall[unsafe.Offsetof(s.Call.Proven)] != 0,
			sends:   inCall[unsafe.Offsetof(s.Call.Sends)] != 0,
			span:    inCall.u32(unsafe.Offsetof(s.Call.Span)),
		},
	}, nil
}

// inbound is an abi.LullInbound. It is not sealed if the memory holds something else.
type inbound struct {
	trace            TraceID
	sealed, hijacked bool
	id, handler      uint64
	followed         uint16
	token            Token
	relay            Relay
	picks            Picks
}

func (p *Process) readInbound(addr uint64) (inbound, error) {
	var in abi.LullInbound
	b, err := readBlock(p.mem, addr, unsafe.Sizeof(in))
	if err != nil {
		return inbound{}, err
	}
	var trace TraceID
	if b.u64(unsafe.Offsetof(in.Seal)) == addr^abi.LullSeal && b.u64(unsafe.Offsetof(in.ID))&abi.LullTraced != 0 {
		words, err := readBlock(p.mem, addr+uint64(unsafe.Offsetof(abi.LullTracedInbound{}.Trace)), unsafe.Sizeof(trace))
		if err != nil {
			return inbound{}, err
		}
		trace = TraceID{words.u64(0), words.u64(wordSize)}
	}
	t := b[unsafe.Offsetof(in.Token):]
	link := func(offset uintptr) abi.LullLink {
		return abi.LullLink{Incarnation: t.u64(offset), Call: t.u64(offset + unsafe.Offsetof(in.Token.Caller.Call))}
	}
	found := inbound{
		hijacked: b.u64(unsafe.Offsetof(in.ID))&abi.LullHijacked != 0,
		trace:    trace,
		sealed:   b.u64(unsafe.Offsetof(in.Seal)) == addr^abi.LullSeal,
		id:       b.u64(unsafe.Offsetof(in.ID)),
		handler:  b.u64(unsafe.Offsetof(in.Handler)),
		followed: binary.LittleEndian.Uint16(t[unsafe.Offsetof(in.Token.Followed):]),
		token: tokenOf(abi.LullToken{
			Caller:    link(unsafe.Offsetof(in.Token.Caller)),
			Above:     link(unsafe.Offsetof(in.Token.Above)),
			Tag:       t.u32(unsafe.Offsetof(in.Token.Tag)),
			Step:      t[unsafe.Offsetof(in.Token.Step)],
			Forwarded: t[unsafe.Offsetof(in.Token.Forwarded)] != 0,
		}),
	}
	if found.token.Via = Via(abi.LullViaOf(found.id)); found.hijacked {
		found.token = Token{Tag: found.token.Tag}
	}
	if found.sealed && found.token.Via == ViaState {
		found.relay, err = p.readRelay(addr)
	}
	if err == nil && found.sealed && found.id&abi.LullPicked != 0 && !p.core.outdated {
		found.picks, err = p.readPicks(addr)
	}
	return found, err
}

func (p *Process) readRelay(request uint64) (Relay, error) {
	var in abi.LullRelayedInbound
	b, err := readBlock(p.mem, request, unsafe.Sizeof(in))
	if err != nil {
		return Relay{}, err
	}
	return Relay{Span: b.u32(unsafe.Offsetof(in.Span)), Peer: b.address(unsafe.Offsetof(in.Peer))}, nil
}

// address reads an abi.LullAddress, which may have come from the network.
func (b block) address(offset uintptr) string {
	text, _, _ := bytes.Cut(b[offset:][:len(abi.LullAddress{})], []byte{0})
	return strings.ToValidUTF8(string(text), "")
}

// open is an abi.LullOpen.
type open struct {
	id, next, serving, goroutine uint64
	turn, span                   uint32
	proven, shared, relayed      bool
}

func (p *Process) readOpen(addr uint64) (open, error) {
	var o abi.LullOpen
	b, err := readBlock(p.mem, addr, unsafe.Sizeof(o))
	if err != nil {
		return open{}, err
	}
	return open{
		id:        b.u64(unsafe.Offsetof(o.ID)),
		next:      b.u64(unsafe.Offsetof(o.Next)),
		serving:   b.u64(unsafe.Offsetof(o.Serving)),
		goroutine: b.u64(unsafe.Offsetof(o.Goroutine)),
		turn:      b.u32(unsafe.Offsetof(o.Turn)),
		span:      b.u32(unsafe.Offsetof(o.Span)),
		proven:    b[unsafe.Offsetof(o.Proven)] != 0,
		shared:    b.u32(unsafe.Offsetof(o.Shared)) != 0,
		relayed:   b.u32(unsafe.Offsetof(o.Relayed)) != 0,
	}, nil
}
