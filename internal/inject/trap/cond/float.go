package cond

// A float is its bits: a word for size 8, and the low half of one for size 4.
// The upper half of an operand is ignored, and that of a result is zero.

// FloatToFloat converts between sizes.
func FloatToFloat(x *Expr, from, to int) *Expr {
	switch {
	case from == to:
		return x
	case to == 8:
		return node(OpWiden, 0, x)
	}
	return node(OpNarrow, 0, x)
}

func inDoubles(op Op, x, y *Expr, size int) *Expr {
	return binary(op, FloatToFloat(x, size, 8), FloatToFloat(y, size, 8))
}

// A float64 has over twice a float32's digits, so rounding twice changes no result.
func arithmetic(op Op, x, y *Expr, size int) *Expr {
	return FloatToFloat(inDoubles(op, x, y, size), 8, size)
}

// FloatAdd is x + y.
func FloatAdd(x, y *Expr, size int) *Expr { return arithmetic(OpFloatAdd, x, y, size) }

// FloatSub is x - y.
func FloatSub(x, y *Expr, size int) *Expr { return arithmetic(OpFloatSub, x, y, size) }

// FloatMul is x * y.
func FloatMul(x, y *Expr, size int) *Expr { return arithmetic(OpFloatMul, x, y, size) }

// FloatQuo is x / y.
func FloatQuo(x, y *Expr, size int) *Expr { return arithmetic(OpFloatQuo, x, y, size) }

// FloatNeg is -x.
func FloatNeg(x *Expr, size int) *Expr { return BitXor(Extend(x, size, false), Const(1<<(8*size-1))) }

// FloatEqual is x == y.
func FloatEqual(x, y *Expr, size int) *Expr { return inDoubles(OpFloatEqual, x, y, size) }

// FloatLess is x < y.
func FloatLess(x, y *Expr, size int) *Expr { return inDoubles(OpFloatLess, x, y, size) }

// FloatLessEqual is x <= y, which for a NaN is not !(y < x).
func FloatLessEqual(x, y *Expr, size int) *Expr {
	return Let(x, func(x *Expr) *Expr {
		return Let(y, func(y *Expr) *Expr { return Or(FloatLess(x, y, size), FloatEqual(x, y, size)) })
	})
}

// IntToFloat converts an extended integer.
func IntToFloat(x *Expr, signed bool, size int) *Expr {
	if signed {
		return node(OpToFloat, uint64(size), x)
	}
	return Let(x, func(x *Expr) *Expr {
		half := IntToFloat(BitOr(Shr(x, Const(1)), BitAnd(x, Const(1))), true, size) // the last bit decides a tie
		return If(Less(x, Const(0), true), FloatAdd(half, half, size), IntToFloat(x, true, size))
	})
}

// FloatToInt converts to an int64 or a uint64. Go does not say what a value out of range gives.
func FloatToInt(x *Expr, size int, signed bool) *Expr {
	if signed {
		return node(OpToInt, 0, FloatToFloat(x, size, 8))
	}
	limit := Const(0x43E0 << 48) // 2 to the 63rd
	return Let(FloatToFloat(x, size, 8), func(x *Expr) *Expr {
		return If(FloatLess(x, limit, 8), FloatToInt(x, 8, true), BitOr(FloatToInt(FloatSub(x, limit, 8), 8, true), Const(1<<63)))
	})
}
