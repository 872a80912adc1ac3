package api

import "reflect"

// RawLimits say how much of a RawValue is read. They mean what those of Delve's LoadConfig do.
type RawLimits struct {
	Pointers bool `json:"pointers"` // whether they are followed
	Levels   int  `json:"levels"`   // of structs and collections, below the first
	Bytes    int  `json:"bytes"`    // of a string
	Elements int  `json:"elements"` // of an array, a slice or a map
	Fields   int  `json:"fields"`   // of a struct, or -1 for all
}

// A RawValue is a value as its type lays it out, for a client that does its own formatting.
type RawValue struct {
	Name string       `json:"name,omitempty"`
	Kind reflect.Kind `json:"kind"`
	Type string       `json:"type"`
	Addr uint64       `json:"addr"`
	// Computed says that the value is not in the process's memory, so Addr is made up.
	Computed bool `json:"computed,omitempty"`
	// Unread marks what a pointer leads to, if it was not followed.
	Unread bool `json:"unread,omitempty"`
	// Text is a number, a boolean, a function's name, the start of a string, or what a struct such as a time says of itself.
	Text []byte `json:"text,omitempty"`
	Len  int64  `json:"len,omitempty"`
	Cap  int64  `json:"cap,omitempty"`
	// Base is where the contents of a string, slice, map or channel are.
	Base uint64 `json:"base,omitempty"`
	// Parts are fields, elements, a map's keys and values in turn, the halves of a complex number, or what a pointer or an interface leads to.
	Parts   []RawValue `json:"parts,omitempty"`
	Problem string     `json:"problem,omitempty"` // why it cannot be read
}
