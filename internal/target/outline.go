package target

// An Outline is all that the interpreter needs of an executable's symbols and debug information. With it, a host can run the code.
type Outline struct {
	Symbols []OutlinedSymbol `json:"symbols"`
	// Offsets has those of the fields of each structure that it knows, and under "" its size.
	Offsets map[string]map[string]uint64 `json:"offsets"`
}

// An OutlinedSymbol is one that the interpreter has a hook, a preset or another use for.
type OutlinedSymbol struct {
	_          struct{} `cbor:",toarray"`
	Name       string
	Addr, Size uint64
	IsFunction bool
}
