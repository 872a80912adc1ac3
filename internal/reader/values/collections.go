package values

import (
	"encoding/binary"
	"errors"
	"go/types"
	"slices"

	"lull.example/lull/internal/reader/expr"
)

// A collection is anything whose children come in pages.
type collection struct {
	count int64
	// each visits the entries from a position on. Those of a sequence have a key with no type.
	each      func(from int64, visit visitor) error
	indexable bool // in Go
}

type visitor func(key, elem expr.Value) (more bool)

// containers are the library's types that read as their contents.
var containers = map[string]func(expr.Value) (collection, error){
	"container/list.List": listOf,
	"sync.Map":            syncMapOf,
}

// collectionOf reports false for any other value, and for a container that cannot be read.
func collectionOf(v expr.Value) (c collection, ok bool) {
	if read := containers[definedName(v.Type)]; read != nil {
		c, err := read(v)
		return c, err == nil
	}
	switch v.Type.Underlying().(type) {
	case *types.Array, *types.Slice:
		c.indexable, c.each = true, func(from int64, visit visitor) error {
			first, count, err := v.Elements()
			for i := from; err == nil && i < count && visit(expr.Value{}, first.Next(i)); i++ {
			}
			return err
		}
	case *types.Map:
		c.indexable, c.each = true, func(from int64, visit visitor) error { return eachEntry(v, from, visit) }
	case *types.Chan:
		c.each = func(from int64, visit visitor) error { return eachQueued(v, from, visit) }
	default:
		return c, false
	}
	c.count, _ = v.Len() // its line has the failure
	return c, true
}

// A reading is a series of reads that keeps its first failure. After that it gives zeros.
type reading struct{ err error }

func (r *reading) keep(err error) {
	if r.err == nil {
		r.err = err
	}
}

// member follows the names of fields, through pointers.
func (r *reading) member(v expr.Value, path ...string) expr.Value {
	if v.Type == nil {
		r.keep(errUnknownLayout)
	}
	for _, name := range path {
		if r.err == nil {
			v, r.err = v.Member(name)
		}
	}
	return v
}

// number reads an integer or a pointer.
func (r *reading) number(v expr.Value, path ...string) (n uint64) {
	if v = r.member(v, path...); r.err == nil && v.Size() > wordSize {
		r.err = errUnknownLayout
	}
	if r.err == nil {
		n, r.err = v.Uint()
	}
	return n
}

func (r *reading) word(im *expr.Image, addr uint64) (n uint64) {
	if r.err == nil {
		n, r.err = im.Word(addr)
	}
	return n
}

// text reads the start of a string.
func (r *reading) text(v expr.Value, path ...string) string {
	if v = r.member(v, path...); r.err == nil && !has(v.Type, types.IsString) {
		r.err = errUnknownLayout
	}
	if r.err != nil {
		return ""
	}
	const longest = 1000
	text, rest, err := start(v, longest)
	r.err = err
	return string(text) + rest
}

// dynamic returns what an interface holds, which has no type if that is nothing.
func (r *reading) dynamic(v expr.Value, path ...string) (inner expr.Value) {
	if v = r.member(v, path...); r.err == nil && !types.IsInterface(v.Type) {
		r.err = errUnknownLayout
	}
	if r.err == nil {
		inner, r.err = v.Dynamic()
	}
	return inner
}

// named is the value at an address, of a type that is known by its name.
func (r *reading) named(im *expr.Image, typeName string, addr uint64) expr.Value {
	typ := im.Lookup(typeName)
	if typ == nil {
		r.keep(errUnknownLayout)
	}
	return im.At(typ, addr)
}

var (
	errUnknownLayout = errors.New("this version of the library keeps its data in a way that lull does not know")
	errMapInUse      = errors.New("the map is being written")
	errDamaged       = errors.New("its records make no sense")
)

// A mapWalk goes through a Swiss map's groups in the order of its directory.
type mapWalk struct {
	reading
	*expr.MapLayout
	im    *expr.Image
	typ   *types.Map
	skip  int64
	visit visitor
}

func eachEntry(v expr.Value, from int64, visit visitor) error {
	layout, err := v.Image.MapLayout(v.Type)
	if err != nil {
		return err
	}
	w := mapWalk{MapLayout: layout, im: v.Image, typ: v.Type.Underlying().(*types.Map), skip: from, visit: visit}
	header := w.word(w.im, v.Addr)
	if w.number(w.im.At(types.Typ[types.Uint8], header+w.Writing)) != 0 {
		return errMapInUse
	}
	directory, tables := w.word(w.im, header+w.DirPtr), w.word(w.im, header+w.DirLen)
	if tables == 0 {
		w.group(directory)
	}
	var last uint64
	for i := uint64(0); i < tables && w.err == nil; i++ {
		table := w.word(w.im, directory+i*wordSize)
		if table != last && !w.table(table) { // one table may fill several places in a row
			break
		}
		last = table
	}
	return w.err
}

func (w *mapWalk) table(table uint64) (more bool) {
	if used := int64(w.number(w.im.At(types.Typ[types.Uint16], table+w.TableUsed))); used <= w.skip {
		w.skip -= used
		return true
	}
	const maxGroups = 1024 / expr.GroupSlots
	groups, last := w.word(w.im, table+w.Groups), w.word(w.im, table+w.LengthMask)
	if last >= maxGroups {
		w.keep(errDamaged)
	}
	for i := uint64(0); i <= last && w.err == nil; i++ {
		if !w.group(groups + i*w.GroupSize) {
			return false
		}
	}
	return true
}

func (w *mapWalk) group(group uint64) (more bool) {
	const empty = 0x80
	for i, control := range binary.LittleEndian.AppendUint64(nil, w.word(w.im, group)) {
		if control >= empty {
			continue
		}
		if w.skip > 0 {
			w.skip--
			continue
		}
		key, elem := group+w.Keys+uint64(i)*w.KeyStride, group+w.Elems+uint64(i)*w.ElemStride
		if w.IndirectKey {
			key = w.word(w.im, key)
		}
		if w.IndirectElem {
			elem = w.word(w.im, elem)
		}
		if w.err != nil || !w.visit(w.im.At(w.typ.Key(), key), w.im.At(w.typ.Elem(), elem)) {
			return false
		}
	}
	return true
}

func (r *reading) channel(v expr.Value) expr.Value {
	return r.named(v.Image, "runtime.hchan", r.number(v))
}

func isClosed(v expr.Value) (bool, error) {
	var r reading
	closed := r.number(r.channel(v), "closed")
	return closed != 0, r.err
}

// eachQueued visits a channel's items in the order in which they will be received.
func eachQueued(v expr.Value, from int64, visit visitor) error {
	var r reading
	c := r.channel(v)
	count, size, next := int64(r.number(c, "qcount")), int64(r.number(c, "dataqsiz")), int64(r.number(c, "recvx"))
	first := v.Image.At(v.Type.Underlying().(*types.Chan).Elem(), r.number(c, "buf"))
	for i := from; r.err == nil && i < min(count, size) && visit(expr.Value{}, first.Next((next+i)%size)); i++ {
	}
	return r.err
}

func listOf(v expr.Value) (collection, error) {
	var r reading
	count := int64(r.number(v, "len"))
	return collection{count: count, each: func(from int64, visit visitor) error {
		var r reading
		element := r.member(v, "root")
		for i := range count {
			element = r.member(element, "next")
			if value := r.member(element, "Value"); r.err != nil || i >= from && !visit(expr.Value{}, value) {
				break
			}
		}
		return r.err
	}}, r.err
}

// syncMapOf walks the whole trie, since that keeps no count. A larger one shows its fields.
func syncMapOf(v expr.Value) (collection, error) {
	const maxNodes, trie, arguments = 20_000, "internal/sync.", "[go.shape.interface {},go.shape.interface {}]"
	var r reading
	var entries [][2]expr.Value
	anything := r.named(v.Image, "interface {}", 0).Type
	work := []uint64{r.number(v, "m", "root", "v")}
	for nodes := 0; len(work) > 0 && r.err == nil; {
		addr := work[len(work)-1]
		if work = work[:len(work)-1]; addr == 0 {
			continue
		}
		if nodes++; nodes > maxNodes {
			return collection{}, errDamaged
		}
		if node := r.named(v.Image, trie+"entry"+arguments, addr); r.number(node, "node", "isEntry") != 0 {
			entries = append(entries, [2]expr.Value{r.member(node, "key").As(anything), r.member(node, "value").As(anything)})
			work = append(work, r.number(node, "overflow", "v"))
		} else if children := r.member(r.named(v.Image, trie+"indirect"+arguments, addr), "children"); r.err == nil {
			for _, offset := range slices.Backward(PointerWords(v.Image.Program, children.Type, children.Size())) {
				work = append(work, r.word(v.Image, children.Addr+offset))
			}
		}
	}
	return collection{count: int64(len(entries)), each: func(from int64, visit visitor) error {
		for i := from; i < int64(len(entries)) && visit(entries[i][0], entries[i][1]); i++ {
		}
		return nil
	}}, r.err
}
