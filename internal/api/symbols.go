package api

// A SymbolKind is a kind of name that a build has.
type SymbolKind string

// Symbol kinds.
const (
	Functions SymbolKind = "funcs"
	Globals   SymbolKind = "vars"
	Types     SymbolKind = "types"
	Files     SymbolKind = "sources"
)

// SymbolsRequest lists the names in a process's build that match a regular expression.
type SymbolsRequest struct {
	Hit     string     `json:"hit,omitempty"` // whose snapshot may have the process
	Process string     `json:"process"`
	Kind    SymbolKind `json:"kind"`
	Filter  string     `json:"filter,omitempty"`
	Own     bool       `json:"own,omitempty"` // leave out those of libraries
}

// MaxSymbols is the most names in a SymbolList.
const MaxSymbols = 10_000

// A SymbolList has names in order.
type SymbolList struct {
	Names []string `json:"names"`
	More  int      `json:"more,omitempty"` // how many were left out
}
