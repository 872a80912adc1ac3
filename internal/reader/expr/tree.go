package expr

import (
	"go/constant"
	"go/token"
	"go/types"
)

type kind uint8

const (
	literal     kind = iota // a constant, or nil of some type
	local                   // variable
	global                  // addr
	function                // addr
	known                   // value, which checking has already found
	failed                  // err, if it is ever evaluated
	field                   // in[0], index
	deref                   // in[0]
	address                 // in[0]
	index                   // in[0][in[1]]
	slice                   // in[0][in[1]:in[2]:in[3]], where bounds may be nil
	unary                   // op in[0]
	operation               // in[0] op in[1]
	conversion              // in[0]
	reinterpret             // in[0], as a pointer or an integer
	assertion               // in[0]
	call                    // name(in...)
	composite               // in[i] is part number parts[i]; index is the length
	choice                  // if in[0] then in[1] else in[2]
	getter                  // in[1], in which the receiver in[0] may stand many times
	receiver                // in[0], which is evaluated once and kept in value
)

// A node is a part of a typed tree.
type node struct {
	kind     kind
	typ      types.Type
	text     string
	in       []*node
	op       token.Token
	constant constant.Value
	variable *Variable
	value    Value
	addr     uint64
	index    int
	parts    []int
	name     string
	err      error
	// doubtful marks an integer constant that may have the type int, or none.
	doubtful bool
}
