package image

import (
	"fmt"
	"slices"

	"lull.example/lull/internal/base/weighed"
	"lull.example/lull/internal/token"
)

// A Part is one process's share of a recorded stack, or the reason that it has none.
type Part struct {
	// Link is the call that it waits on. It is zero for the process that hit the breakpoint.
	Link token.Link `cbor:"1,keyasint,omitzero"`
	// Caller and Above are those of its request's token.
	Caller token.Link `cbor:"2,keyasint,omitzero"`
	Above  token.Link `cbor:"3,keyasint,omitzero"`

	Incarnation uint64 `cbor:"4,keyasint,omitempty"`
	Process     string `cbor:"5,keyasint,omitempty"`
	Group       string `cbor:"6,keyasint,omitempty"`
	Host        string `cbor:"7,keyasint,omitempty"`
	Build       string `cbor:"8,keyasint,omitempty"`

	Image Packed `cbor:"9,keyasint,omitempty"`
	// Gap is the api.Gap that stands in for a part with no image.
	Gap string `cbor:"10,keyasint,omitempty"`
	// Running says that the image was made WhileParked. CutShort is the image's.
	Running  bool `cbor:"11,keyasint,omitempty"`
	CutShort bool `cbor:"21,keyasint,omitempty"`
}

// Part returns the image as a part that lacks only its link and its process's names.
func (m *Image) Part() Part {
	return Part{Caller: m.Chain.Token.Caller, Above: m.Chain.Token.Above, Build: m.Build, Image: m.Pack(), Running: m.Manner == WhileParked, CutShort: m.CutShort}
}

// MaxStackBytes, of packed images, keeps a stack within what a report can carry.
const MaxStackBytes = 2 * MaxSize

// A Stack is a hit's own part, and then its callers'.
type Stack []Part

// Builds returns the builds that are needed to read the stack.
func (s Stack) Builds() (builds []string) {
	for _, part := range s {
		if part.Image != nil && !slices.Contains(builds, part.Build) {
			builds = append(builds, part.Build)
		}
	}
	return builds
}

// Note says which process has less than the size that was asked for, if one does.
func (s Stack) Note() string {
	for _, part := range s {
		if part.CutShort {
			return "the request went on before all of --capture-size was copied from " + part.Process
		}
	}
	return ""
}

// Images counts the parts that are not gaps.
func (s Stack) Images() (count int) {
	for _, part := range s {
		if part.Image != nil {
			count++
		}
	}
	return count
}

// Bytes returns the stack as it is stored: a CBOR array.
func (s Stack) Bytes() []byte {
	data, _ := packing.Marshal(s) // it always encodes
	return data
}

// IsStack tells what Bytes returns from the stacks of earlier formats, which are objects.
func IsStack(data []byte) bool {
	const majorType, array = 5, 4
	return len(data) > 0 && data[0]>>majorType == array
}

// ParseStack undoes Bytes.
func ParseStack(data []byte) (s Stack, err error) {
	if _, err := weighed.Unmarshal(data, &s, 32*len(data)+leastWeight); err != nil {
		return nil, fmt.Errorf("%w: %w", errDamaged, err)
	}
	if len(s) == 0 {
		return nil, errDamaged
	}
	return s, nil
}
