package copier

// A parentSearch finds the requests of contexts that do not begin with their parent, which token.RequestIn cannot follow.
// What it finds are guesses, which a reader checks.
type parentSearch struct {
	*copying
	seen map[uint64]bool
}

// maxParents bounds the contexts that are looked into for one stack.
const maxParents = 64

// add takes the two words of a context. Unless token.RequestIn can follow that, it adds the data words of the nearest parents that it can.
func (p parentSearch) add(list []uint64, table, data uint64) []uint64 {
	if p.seen[data] || len(p.seen) == maxParents {
		return list
	}
	holder := p.dynamicTypeOf(table).shape
	if holder.direct {
		if len(holder.pointers) != 1 || holder.pointers[0].kind != toValue {
			return list
		}
		holder = p.resolve(holder.pointers[0].to)
	}
	if len(holder.pointers) == 0 {
		return list
	}
	if p.seen[data] = true; p.records.RequestIn(data) != 0 {
		return list
	}
	for _, field := range holder.pointers {
		if field.kind != toMethods && field.kind != toContext {
			continue
		}
		switch table, parent := p.data.word(data+field.offset), p.data.word(data+field.offset+wordSize); {
		case !p.isContext(table, parent):
		case p.records.RequestIn(parent) != 0:
			list = append(list, parent)
		default:
			list = p.add(list, table, parent)
		}
	}
	return list
}

// isContext reports whether two words look like a context.Context.
func (c *copying) isContext(first, second uint64) bool {
	return c.looksLikeInterface(first, second) && c.dynamicTypeOf(first).isContext
}
