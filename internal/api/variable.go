package api

// A Variable is a value, and some of the values inside it.
type Variable struct {
	Name  string `json:"name"`
	Type  string `json:"type"`
	Value string `json:"value"` // one line, perhaps shortened
	// Unavailable is set if the value cannot be read, and Value then says why.
	Unavailable bool `json:"unavailable,omitempty"`
	Argument    bool `json:"argument,omitempty"`
	// Inferred is set if the value was worked out from optimised code that lull build did not keep. It is then rarely wrong.
	Inferred bool `json:"inferred,omitempty"`
	// Result, in what a function has returned, is the result's own name. With none it is the function's, unless the result is an error.
	Result string `json:"result,omitempty"`
	// Masked says that some text in it or its children is hidden as a credential.
	Masked bool `json:"masked,omitempty"`
	// Basis says how it is known. It is set only at a private step, and for a value of another moment: see AsOf.
	Basis Basis `json:"basis,omitempty"`
	// Dynamic is the type of what an interface holds.
	Dynamic string `json:"dynamic,omitempty"`
	// Readable is set if Value is what the value says of itself, such as an error's message, and not its fields.
	Readable bool `json:"readable,omitempty"`
	// Expr evaluates to this value in the same frame. Use it to read more of it.
	Expr string `json:"expr,omitempty"`
	// Len counts all of its elements, entries or fields, or a string's bytes.
	Len int64 `json:"len,omitempty"`
	// Indexed is set for arrays, slices and maps, whose children come in pages.
	Indexed bool `json:"indexed,omitempty"`
	// Nested is set if it has children, whether or not they are loaded.
	Nested   bool       `json:"nested,omitempty"`
	Children []Variable `json:"children,omitempty"`
	// Raw takes the place of Value and Children, if a Page asks for it.
	Raw *RawValue `json:"raw,omitempty"`
}

// VariableList holds a frame's arguments and locals.
type VariableList struct {
	Variables []Variable `json:"variables"`
}

// LocalsRequest asks for the variables of one frame.
type LocalsRequest struct {
	Scope
}

// MaxPage is the most children that one page may ask for.
const MaxPage = 500

// A Page picks children of an array, slice or map. The zero Page is the first one.
type Page struct {
	Start int `json:"start,omitempty"`
	Count int `json:"count,omitempty"`
	// Depth is how many pointers in a row are followed, or Whole. Children then have their own, where one line
	// cannot hold them. If it is zero, there is one level of children.
	Depth int `json:"depth,omitempty"`
	// OneLine asks for no children, and for all that Whole follows in the value's own line.
	OneLine bool `json:"one_line,omitempty"`
	// Raw, if it is set, asks for the value's Raw alone.
	Raw *RawLimits `json:"raw,omitempty"`
}

// Whole is the Depth that follows all of a request's data, but not the servers and locks that it leads to.
const Whole = -1

// MaxDepth is the greatest Depth.
const MaxDepth = 50

// EvalRequest evaluates a Go expression. If the result is a string, it comes whole.
type EvalRequest struct {
	Scope
	Expr string `json:"expr"`
	Page
}

// SetRequest assigns a value to a variable. The reply is the variable's new value.
type SetRequest struct {
	Scope
	Target string `json:"target"`
	Value  string `json:"value"`
}

// EvalGroupRequest evaluates an expression over globals in every member of a group.
type EvalGroupRequest struct {
	Hit   string `json:"hit,omitempty"` // only the members in its snapshot
	Group string `json:"group"`
	Expr  string `json:"expr"`
}

// GroupValues holds one result for each member. Each is named after its process.
type GroupValues struct {
	Values []Variable `json:"values"`
}

// PageOf returns the items that a page picks. A count of zero means all the rest.
func PageOf[Item any](items []Item, page Page) []Item {
	items = items[min(max(0, page.Start), len(items)):]
	if page.Count > 0 {
		return items[:min(page.Count, len(items))]
	}
	return items
}
