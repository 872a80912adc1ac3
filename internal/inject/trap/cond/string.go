package cond

// A String is the two words of a Go string, or any other bytes in a row.
type String struct{ Data, Len *Expr }

// Literal is a constant string. Its Data is an address like any other, but for its value.
func Literal(s string) String {
	return String{&Expr{op: OpText, text: s}, Const(uint64(len(s)))}
}

// Compare is -1, 0 or 1, as strings.Compare.
func Compare(x, y String) *Expr { return node(OpCompare, 0, x.Data, x.Len, y.Data, y.Len) }

// MemoryEqual says whether two addresses have the same n bytes.
func MemoryEqual(x, y, n *Expr) *Expr {
	return Let(n, func(n *Expr) *Expr { return Not(Compare(String{x, n}, String{y, n})) })
}

// StringEqual is x == y. It reads no bytes of strings that differ in length.
func StringEqual(x, y String) *Expr {
	return Let(y.Len, func(n *Expr) *Expr { return And(Equal(x.Len, n), MemoryEqual(x.Data, y.Data, n)) })
}

// StringLess is x < y.
func StringLess(x, y String) *Expr { return Less(Compare(x, y), Const(0), true) }

// HasPrefix is strings.HasPrefix.
func HasPrefix(s, prefix String) *Expr {
	return Let(prefix.Len, func(n *Expr) *Expr { return And(Not(Less(s.Len, n, false)), MemoryEqual(s.Data, prefix.Data, n)) })
}

// HasSuffix is strings.HasSuffix.
func HasSuffix(s, suffix String) *Expr {
	return Let(suffix.Len, func(n *Expr) *Expr {
		return Let(Sub(s.Len, n), func(at *Expr) *Expr {
			return And(Not(Less(at, Const(0), true)), MemoryEqual(Add(s.Data, at), suffix.Data, n))
		})
	})
}

// Contains is strings.Contains. Each byte that it compares is a step. It has MaxSteps of its own, and StepsPerByte.
func Contains(s, part String) *Expr { return node(OpContains, 0, s.Data, s.Len, part.Data, part.Len) }
