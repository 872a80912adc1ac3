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
	known                   // value
	function                // addr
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
	let                     // the last of in, in which the parameters before it may each stand many times
	parameter               // in[0], which its let evaluates once and keeps in value
	run                     // the code at addr or, if that is zero, the function value in[0]; on the rest of in
	dispatch                // method, of whatever the interface in[0] holds; on the rest of in
	either                  // in[0] or, if the copy cannot run that, its model
	captured                // what the function value in[0] has captured under name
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
	method   methodName
	// model is worked out only when it is needed, since that may read the source.
	model func() (*node, error)
	// doubtful marks an integer constant that may have the type int, or none, and a function that may be variadic.
	doubtful bool
}
