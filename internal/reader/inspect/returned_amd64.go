package inspect

import (
	"encoding/binary"
	"fmt"
	"strings"

	"github.com/go-delve/delve/pkg/dwarf/godwarf"
	"github.com/go-delve/delve/pkg/dwarf/regnum"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/reader/expr"
	"lull.example/lull/internal/reader/step"
	"lull.example/lull/internal/reader/values"
)

// resultRegisters are in the order in which Go's ABI uses them.
var resultRegisters = [...]uint64{
	regnum.AMD64_Rax, regnum.AMD64_Rbx, regnum.AMD64_Rcx, regnum.AMD64_Rdi, regnum.AMD64_Rsi, regnum.AMD64_R8, regnum.AMD64_R9, regnum.AMD64_R10, regnum.AMD64_R11,
}

// dictionaryAt is dictionaryOf for one of the unwound frames. Once that has returned, neither it nor a wrapper that called it is left to ask.
func (st *still) dictionaryAt(depth int) uint64 {
	if !strings.Contains(st.frames[depth].Func.Name, "[") {
		return 0
	}
	s := st.scope(depth)
	return s.dictionaryOf(s.frames[0])
}

// returned describes the results of the call at whose end a step has stopped.
func (st *still) returned(r step.Return) (list []api.Variable) {
	signature := signatureOf(r.Callee)
	if len(signature.Results) == 0 || signature.MayLackResults {
		return nil
	}
	word := func(register uint64) uint64 { return binary.LittleEndian.Uint64(r.Caller.Register(register)) }
	at := expr.Return{
		Integer: func(n uint64) uint64 { return st.process.ToProcess(word(resultRegisters[n])) },
		Float:   func(n uint64) uint64 { return word(regnum.AMD64_XMM0 + n) },
		SP:      r.Caller.SP,
	}
	if frame, ok := st.table.GoFrameAt(r.Callee.Entry); ok && r.IsDirect {
		at.ArgumentBytes = frame.ArgumentBytes
	}
	s := &scope{process: st.process, tables: st.tables, mem: st.mem}
	renderer := s.renderer()
	for i, v := range s.image().Returned(signature, at) {
		if parameter, ok := signature.Results[i].(*godwarf.ParametricType); ok {
			if typ, ok := s.typeIn(r.Dictionary, parameter); ok && s.hasShape(typ, v.Type) {
				v = v.As(typ)
			}
		}
		judge := s.judging()
		described := renderer.Describe(v, "", values.Limits{Width: maxLocalLine, Text: values.ShortText, Nest: 2})
		if strings.Contains(described.Type, "go.shape.") {
			described.Value += typeUnknown
		}
		described.Name, described.Basis = fmt.Sprint("~r", i), judge(described)
		if described.Result = signature.ResultNames[i]; strings.HasPrefix(described.Result, "~") && described.Type != "error" {
			described.Result = r.Callee.Name[strings.LastIndexByte(r.Callee.Name, '.')+1:]
		}
		list = append(list, described)
	}
	return list
}
