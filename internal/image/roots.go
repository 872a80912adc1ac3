package image

// Roots gives the types of the pointers in the frames of one build's own functions, by each
// function's address in the file. A reader finds them in the DWARF. With them a copier
// follows types from the start, and can tell a request's data from a server's.
type Roots map[uint64][]Root

// A Root is a word of a frame that holds a variable's pointer at some time.
type Root struct {
	_ struct{} `cbor:",toarray"`
	// Slot counts words from the first of the arguments. Next is where the following
	// word of a slice or an interface is, or Slot if that is not known.
	Slot, Next int32
	Kind       RootKind
	// Type is the offset among the runtime's descriptors of what it points to, or of the map.
	Type uint32
}

// A RootKind says what a pointer is a part of.
type RootKind uint8

// Kinds of root.
const (
	RootPointer RootKind = iota
	RootSlice
	RootMap
	RootInterface
)

// A Global is a package's variable. Addr is that in the file, and Type is like a Root's, or 0.
type Global struct {
	_          struct{} `cbor:",toarray"`
	Addr, Size uint64
	Type       uint32
}
