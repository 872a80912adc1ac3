package symbols

import (
	"github.com/go-delve/delve/pkg/dwarf/godwarf"

	"lull.example/lull/internal/base/goruntime"
)

// ReadLayout describes the build's runtime, and fails if that is not as expected.
func (t *Table) ReadLayout() (*goruntime.Layout, error) { return goruntime.Read(runtimeSymbols{t}) }

// runtimeSymbols is a table as goruntime asks for it.
type runtimeSymbols struct{ table *Table }

func (r runtimeSymbols) Global(name string) (uint64, goruntime.Type) {
	if global := r.table.Global(name); global != nil && global.Type() != nil {
		return global.Addr, runtimeType{global.Type()}
	}
	return 0, nil
}

func (r runtimeSymbols) Type(name string) goruntime.Type {
	if typ := r.table.Type(name); typ != nil {
		return runtimeType{typ}
	}
	return nil
}

type runtimeType struct{ typ godwarf.Type }

func (t runtimeType) Name() string { return t.typ.Common().Name }
func (t runtimeType) Size() uint64 { return uint64(t.typ.Size()) }

func (t runtimeType) Field(name string) (uint64, goruntime.Type) {
	owner := godwarf.ResolveTypedef(t.typ)
	switch typ := owner.(type) {
	case *godwarf.PtrType:
		owner = typ.Type
	case *godwarf.SliceType:
		owner = &typ.StructType
	}
	if field := fieldOf(owner, name); field != nil {
		return uint64(field.ByteOffset), runtimeType{field.Type}
	}
	return 0, nil
}

func fieldOf(typ godwarf.Type, name string) *godwarf.StructField {
	if s, ok := godwarf.ResolveTypedef(typ).(*godwarf.StructType); ok {
		for _, field := range s.Field {
			if field.Name == name {
				return field
			}
		}
	}
	return nil
}
