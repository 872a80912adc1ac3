// Package yaml has a dot in its path.
package yaml

// A Node is named with an escape by the linker.
type Node struct{ Line int }

// Root is a Node.
var Root = &Node{Line: 3}
