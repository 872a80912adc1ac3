package api

import "lull.example/lull/internal/base/rpc"

// Methods about the words that mark a name as a credential's. Every role may list them, and RoleAdmin change them.
var (
	GetMasks    = rpc.NewMethod[None, MaskList]("masks")
	ChangeMasks = rpc.NewMethod[MaskChange, MaskList]("change-masks")
)

// Masked stands for a text that a mask hides.
const Masked = "(masked)"

// AgentSession begins the id of a coding agent's session. Its replies are masked, whatever its role.
const AgentSession = "agent-"

// A MaskList has those words in order, in lower case.
type MaskList struct {
	Words []string `json:"words"`
}

// A MaskChange first goes back to the default words if Reset is set. Then it removes some words, and adds some.
type MaskChange struct {
	Reset  bool     `json:"reset,omitempty"`
	Remove []string `json:"remove,omitempty"`
	Add    []string `json:"add,omitempty"`
}

// A Fill is where an expression's value lies in a logpoint's message, in bytes.
type Fill struct {
	Expr  string `json:"expr"`
	Start int    `json:"start"`
	End   int    `json:"end"`
	// Unquoted says that the value is a string, and was written with no quotes.
	Unquoted bool `json:"unquoted,omitempty"`
}
