package token

// A request is picked by its headers, query or baggage where it enters the fleet. See abi.LullSelectors.

import (
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"unsafe"

	"lull.example/lull/internal/token/abi"
)

// Limits of a fleet's distinct selectors, and of the terms of each.
const (
	MaxSelectors = abi.LullMaxSelectors
	MaxTerms     = abi.LullMaxTerms
)

// A Pick is the number that a fleet has given to some terms. Zero is none.
type Pick uint16

// Picks are those whose terms a request had.
type Picks abi.LullPicks

// Has reports whether a pick is known to be among them.
func (p Picks) Has(pick Pick) bool { return (*abi.LullPicks)(&p).Has(uint16(pick)) }

// A Term is a name and a value that a request may have.
type Term struct {
	In          TermKind
	Name, Value string
}

// A TermKind is a part of a request that has names and values.
type TermKind = abi.LullKind

// Kinds of term.
const (
	InHeader  = abi.LullInHeader
	InQuery   = abi.LullInQuery
	InBaggage = abi.LullInBaggage
)

// A PickTable is what every process needs to pick requests.
type PickTable struct {
	filters   abi.LullSelectors // with no list
	selectors []abi.LullSelector
}

// NewPickTable takes from 1 to MaxTerms terms for each pick, and the traces whose messages are to be followed. Those get the room that the picks leave.
func NewPickTable(terms map[Pick][]Term, traces ...TraceID) *PickTable {
	t := new(PickTable)
	for pick, list := range terms {
		var s abi.LullSelector
		for i := range s.Terms {
			term := list[min(i, len(list)-1)]
			s.Terms[i] = t.filters.Admit(term.In, term.Name, term.Value)
		}
		s.Sealed = s.Seal(uint16(pick))
		t.selectors = append(t.selectors, s)
	}
	for _, id := range traces {
		if s := abi.LullSelectorOfTrace(abi.LullTraceID(id)); len(t.selectors) < MaxSelectors && !slices.Contains(t.selectors, s) {
			t.selectors = append(t.selectors, s)
		}
	}
	return t
}

// placed returns a list that has the table's selectors, each where it is in an old one.
func (t *PickTable) placed(old []abi.LullSelector) []abi.LullSelector {
	places := make(map[abi.LullSelector]int, len(old))
	for i, s := range old {
		places[s] = i
	}
	list := make([]abi.LullSelector, max(len(old), len(t.selectors)))
	var added []abi.LullSelector
	for _, s := range t.selectors {
		if i, stands := places[s]; stands {
			list[i] = s
		} else {
			added = append(added, s)
		}
	}
	used := 0
	for i := range list {
		if list[i].Sealed == 0 && len(added) > 0 {
			list[i], added = added[0], added[1:]
		}
		if list[i].Sealed != 0 {
			used = i + 1
		}
	}
	return list[:min(used, MaxSelectors)]
}

// SetPicks takes effect with the next request. The process may be running.
func (p *Process) SetPicks(mem io.WriterAt, t *PickTable) error {
	if p.core.outdated {
		return ErrOtherVersion
	}
	at := p.coreAddr + uint64(unsafe.Sizeof(abi.LullCore{}))
	count, err := readWord(p.mem, at)
	if err != nil || count == 0 && len(t.selectors) == 0 {
		return err
	}
	old := make([]abi.LullSelector, min(count, MaxSelectors))
	err = readValue(p.mem, at+uint64(unsafe.Offsetof(t.filters.List)), old)
	list := t.placed(old)
	if err != nil || slices.Equal(list, old) {
		return err
	}
	content := slices.Concat(bytesOf(t.filters.Lengths[:]), bytesOf(t.filters.Filter[:]), bytesOf(list))
	_, err = mem.WriteAt(content, int64(at+uint64(unsafe.Offsetof(t.filters.Lengths))))
	if err != nil {
		return fmt.Errorf("write selectors at %#x: %w", at, err)
	}
	return writeWord(mem, at, uint64(len(list)))
}

func (p *Process) readPicks(request uint64) (picks Picks, _ error) {
	b, err := readBlock(p.mem, request+uint64(unsafe.Offsetof(abi.LullTracedInbound{}.Picks)), unsafe.Sizeof(picks))
	if err == nil {
		_, err = binary.Decode(b, binary.LittleEndian, &picks)
	}
	return picks, err
}
