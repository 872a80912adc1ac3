package image

// Roots is what a reader tells a copier about one build, from its DWARF. With it the copier follows
// types from the start, and can tell a request's data from a server's. Addresses are the file's.
type Roots struct {
	// Frames has the pointers of the program's own functions, by each function's address.
	Frames map[uint64][]Root `json:"frames"`
	// Collector has the globals with which a reader judges dead pointers, in the order in which to read them.
	Collector []Range `json:"collector"`
	// Globals never change once a program has started. A reader needs them to run the methods of common values.
	Globals []Range `json:"globals,omitempty"`
}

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
	// RootStamp is no pointer. It holds how many collections had begun when its frame did.
	RootStamp
	// RootFunc is a func value, whose first word names its code.
	RootFunc
	// RootString has its length at Next.
	RootString
)

// A Global is a package's variable. Addr is that in the file, and Type is like a Root's, or 0.
type Global struct {
	_          struct{} `cbor:",toarray"`
	Addr, Size uint64
	Type       uint32
}
