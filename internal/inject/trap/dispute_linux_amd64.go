package trap

import (
	"debug/elf"
	"math"
	"reflect"
	"slices"
	"unsafe"

	"lull.example/lull/internal/base/goruntime"
	"lull.example/lull/internal/inject/trap/cond"
	"lull.example/lull/internal/token"
	"lull.example/lull/internal/token/abi"
)

// A handler may be doing another request's job, as the leader of a group commit does. A copy shows
// that by the contexts in its registers and stack. This is the same search, for a pass that gets no copy.

const (
	wordBytes      = 8
	contextMethods = 4
)

// mayBeDisputed is false only if the goroutine has no context of another request that is still being served.
func mayBeDisputed(exe *elf.File, woven token.Binary) *cond.Expr {
	registers := cond.Const(uint64(len(goruntime.ArgumentRegisters)))
	stackBytes := cond.Sub(wordAt(cond.Reg(cond.G), goruntime.GStackHi), cond.Reg(cond.SP))
	pairs := cond.Offset(cond.Add(registers, cond.Quo(stackBytes, cond.Const(wordBytes), false)), -1)
	found := cond.Find(pairs, func(i *cond.Expr) *cond.Expr {
		return cond.Let(threadWord(i), func(table *cond.Expr) *cond.Expr {
			return cond.And(mayBeAddress(table), cond.Let(cond.Let(cond.Offset(i, 1), threadWord), func(data *cond.Expr) *cond.Expr {
				disputes := cond.And(mayBeContexts(exe, table), isAnothers(woven, data))
				return cond.And(mayBeAddress(data), cond.Try(disputes, cond.Const(0))) // what cannot be read is no request's context
			}))
		})
	})
	return cond.Try(found, cond.Const(1))
}

// isAnothers tests whether a context is that of another request which is still being served.
func isAnothers(woven token.Binary, context *cond.Expr) *cond.Expr {
	return cond.Let(requestInSuspect(context), func(request *cond.Expr) *cond.Expr {
		handler := wordAt(request, int64(unsafe.Offsetof(abi.LullInbound{}.Handler)))
		isServed := cond.And(cond.Equal(servedBy(woven, handler), request), isHandler(woven, handler))
		isOwn := cond.Equal(request, servedBy(woven, cond.Reg(cond.G)))
		return cond.And(request, cond.And(cond.Not(isOwn), isServed))
	})
}

func wordAt(addr *cond.Expr, offset int64) *cond.Expr {
	return cond.Load(cond.Offset(addr, offset), wordBytes)
}

// threadWord counts through the registers that have arguments, and on through the stack.
func threadWord(i *cond.Expr) *cond.Expr {
	registers := goruntime.ArgumentRegisters
	inRegister := cond.Const(0)
	for n, register := range slices.Backward(registers) {
		inRegister = cond.If(cond.Equal(i, cond.Const(uint64(n))), cond.Reg(cond.Register(register)), inRegister)
	}
	onStack := wordAt(cond.Add(cond.Reg(cond.SP), cond.Mul(i, cond.Const(wordBytes))), -int64(len(registers))*wordBytes)
	return cond.If(cond.Less(i, cond.Const(uint64(len(registers))), false), inRegister, onStack)
}

// mayBeAddress rules out most numbers, since a fault costs as much as the trap.
func mayBeAddress(word *cond.Expr) *cond.Expr {
	const lowest = 1 << 20
	inRange := cond.Less(cond.Offset(word, -lowest), cond.Const(1<<goruntime.AddressBits-lowest), false)
	return cond.And(inRange, cond.Not(cond.BitAnd(word, cond.Const(wordBytes-1))))
}

// mayBeContexts tests whether a table of methods is that of an interface with as many as context.Context has.
func mayBeContexts(exe *elf.File, table *cond.Expr) *cond.Expr {
	start, end := uint64(math.MaxUint64), uint64(0)
	for _, segment := range exe.Progs {
		if segment.Type == elf.PT_LOAD {
			start, end = min(start, segment.Vaddr), max(end, segment.Vaddr+segment.Filesz)
		}
	}
	return cond.Let(wordAt(table, 0), func(typ *cond.Expr) *cond.Expr {
		inProgram := cond.Less(cond.Sub(typ, cond.Global(start)), cond.Const(end-start), false)
		kind := cond.BitAnd(cond.Load(cond.Offset(typ, goruntime.TypeKind), 1), cond.Const(goruntime.KindMask))
		hasAsMany := cond.Equal(wordAt(typ, goruntime.InterfaceMethodCount), cond.Const(contextMethods))
		return cond.And(inProgram, cond.And(cond.Equal(kind, cond.Const(uint64(reflect.Interface))), hasAsMany))
	})
}

// requestIn is token.RequestIn, with the condition's steps as its limit. Once they are spent, the whole search fails.
func requestIn(context *cond.Expr) *cond.Expr {
	return cond.Let(cond.Follow(context, parentOf), carriedBy)
}

// requestInSuspect is requestIn for what may only look like a context, and lead round in a circle. A first walk, which counts
// its depth above the bits of the address, goes far enough to be in such a circle. The second ends if it comes back to its start.
func requestInSuspect(context *cond.Expr) *cond.Expr {
	const level = 1 << goruntime.AddressBits
	addressIn := func(word *cond.Expr) *cond.Expr { return cond.BitAnd(word, cond.Const(level-1)) }
	last := cond.Follow(context, func(counted *cond.Expr) *cond.Expr {
		return cond.Let(cond.Let(addressIn(counted), parentOf), func(parent *cond.Expr) *cond.Expr {
			mayGoOn := cond.Less(counted, cond.Const((abi.LullMaxContextDepth-1)*level), false)
			deeper := cond.Offset(cond.Sub(counted, addressIn(counted)), level)
			return cond.If(cond.And(parent, mayGoOn), cond.Add(deeper, addressIn(parent)), cond.Const(0))
		})
	})
	last = cond.Let(addressIn(last), func(start *cond.Expr) *cond.Expr {
		return cond.Follow(start, func(context *cond.Expr) *cond.Expr {
			return cond.Let(parentOf(context), func(parent *cond.Expr) *cond.Expr { return cond.If(cond.Equal(parent, start), cond.Const(0), parent) })
		})
	})
	return cond.Let(last, carriedBy)
}

// parentOf is zero for a root, and for the context that carries a request.
func parentOf(context *cond.Expr) *cond.Expr {
	return cond.If(cond.And(wordAt(context, 0), cond.Not(isCarrier(context))), wordAt(context, wordBytes), cond.Const(0))
}

func carriedBy(context *cond.Expr) *cond.Expr {
	return cond.If(cond.And(wordAt(context, 0), isCarrier(context)), wordAt(context, 3*wordBytes), cond.Const(0))
}

func isCarrier(context *cond.Expr) *cond.Expr {
	return cond.Equal(cond.BitXor(wordAt(context, 2*wordBytes), wordAt(context, 3*wordBytes)), cond.Const(abi.LullSeal))
}
