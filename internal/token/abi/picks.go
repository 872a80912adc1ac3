package abi

// A selector is some terms that a request must all have where it enters the fleet, such as a header's value.
// That first service tests them. Its calls then carry only the numbers of the selectors that picked the request.

const (
	// LullMaxSelectors bounds a fleet's distinct selectors, and LullMaxTerms the terms of each.
	LullMaxSelectors, LullMaxTerms = 512, 4
	// LullMaxPicks is how many selectors are known to have picked one request.
	LullMaxPicks = 7
)

// LullPicks names the selectors that have picked a request.
type LullPicks struct {
	// Numbers ends with zeros.
	Numbers [LullMaxPicks]uint16
	// More says that others, for which there was no room, may have picked it too.
	More bool
}

// Has reports whether a number, which is not zero, is listed.
func (p *LullPicks) Has(number uint16) bool {
	for _, listed := range p.Numbers {
		if listed == number {
			return true
		}
	}
	return false
}

func (p *LullPicks) add(number uint16) {
	for i, listed := range p.Numbers {
		if listed == 0 || listed == number {
			p.Numbers[i] = number
			return
		}
	}
	p.More = p.More || number != 0
}

// AddAll adds another list's picks.
func (p *LullPicks) AddAll(more LullPicks) {
	for _, number := range more.Numbers {
		p.add(number)
	}
	p.More = p.More || more.More
}

// Flags of a token on the wire. It has one length, so picks take the place of a missing tag, or else of Above.
const (
	// LullFromRoot says that the caller serves no request, so this one enters the fleet with the call.
	LullFromRoot = 2 << iota
	lullPicksInTag
	lullPicksAbove
	lullPicksMore
	lullWireFlags = LullFromRoot | lullPicksInTag | lullPicksAbove | lullPicksMore
)

// Pack puts picks in a token that is about to be sent, and whose tag has yet to be masked. A short token has only the first word of Above.
func (t *LullToken) Pack(picks *LullPicks, key LullTagKey, isShort bool) {
	rest := picks.Numbers[:]
	take := func(count int) (word uint64) {
		for i := 0; i < count && len(rest) > 0; i++ {
			word, rest = word|uint64(rest[0])<<(16*i), rest[1:]
		}
		return word
	}
	if isShort {
		t.Above = LullLink{}
	}
	hasKey := key != LullTagKey{}
	if hasKey && t.Tag == 0 {
		t.Tag, t.Followed = uint32(take(2)), t.Followed|lullPicksInTag
	}
	if hasKey && rest[0] != 0 {
		if t.Followed |= lullPicksAbove; isShort {
			t.Above = LullLink{Incarnation: key.maskLink(LullLink{Incarnation: take(3)}, t.Caller).Incarnation}
		} else {
			t.Above = key.maskLink(LullLink{take(3), take(3)}, t.Caller)
		}
	}
	if picks.More || len(rest) > 0 && rest[0] != 0 {
		t.Followed |= lullPicksMore
	}
}

// Unpack undoes Pack, once the tag is unmasked. It clears all of the wire's flags.
func (t *LullToken) Unpack(key LullTagKey) (picks LullPicks) {
	give := func(word uint64) {
		for ; word != 0; word >>= 16 {
			picks.add(uint16(word))
		}
	}
	if t.Followed&lullPicksInTag != 0 {
		give(uint64(t.Tag))
		t.Tag = 0
	}
	if t.Followed&lullPicksAbove != 0 {
		words := key.maskLink(t.Above, t.Caller)
		give(words.Incarnation)
		if t.Above.Call != 0 {
			give(words.Call)
		}
		t.Above = LullLink{}
	}
	picks.More, t.Followed = t.Followed&lullPicksMore != 0, 0
	return picks
}

// maskLink hides two words of 48 bits for one call, or shows hidden ones.
func (key LullTagKey) maskLink(words, call LullLink) LullLink {
	pad := func(which uint64) uint64 {
		return lullSipHash(key, call.Incarnation|which<<LullIncarnationBits, call.Call) >> (64 - LullIncarnationBits)
	}
	return LullLink{words.Incarnation ^ pad(1), words.Call ^ pad(2)}
}

// Enters reports whether a request that came with this token, which is still packed, enters the fleet here.
func (t *LullToken) Enters() bool { return t.Caller.Call == 0 || t.Followed&LullFromRoot != 0 }

// LullSelectors follows a process's LullCore. The agent writes it while requests read it, so a selector
// keeps its place and its bits for as long as it stands. No value is in it, but only hashes.
type LullSelectors struct {
	// Count is how many of List may be in use.
	Count uint64
	// Lengths has a bit for the length of each name, by kind. Filter has one for the hash of each name and of each term.
	Lengths [LullKinds]uint64
	Filter  [256]uint64
	List    [LullMaxSelectors]LullSelector
}

// A LullSelector has the hashes of its terms, of which the last may be repeated.
type LullSelector struct {
	Terms [LullMaxTerms]uint64
	// Sealed has its number, and a sum that fits no entry which is half written.
	Sealed uint64
}

// Seal returns what Sealed must be.
func (s *LullSelector) Seal(number uint16) uint64 {
	sum := uint64(number)
	for _, term := range s.Terms {
		sum = (sum ^ sum>>32 ^ term) * lullOdd
	}
	return sum&^0xffff | uint64(number)
}

// LullSelectorOfTrace says that some breakpoint waits for a trace. It has no number, and picks nothing.
func LullSelectorOfTrace(id LullTraceID) LullSelector {
	s := LullSelector{Terms: [LullMaxTerms]uint64{id[0], id[1]}}
	s.Sealed = s.Seal(0)
	return s
}

// HasTrace reports whether the list has that selector.
func (s *LullSelectors) HasTrace(id LullTraceID) bool {
	wanted := LullSelectorOfTrace(id)
	for i := range min(s.Count, LullMaxSelectors) {
		if s.List[i] == wanted {
			return true
		}
	}
	return false
}

// A LullKind is a part of a request that has names and values.
type LullKind uint8

// Kinds of term.
const (
	LullInHeader LullKind = iota
	LullInQuery
	LullInBaggage
	LullKinds
)

// Admit lets a term, which has no escapes, through the filters. It returns its hash.
func (s *LullSelectors) Admit(kind LullKind, name, value string) uint64 {
	ofName := lullHashName(kind, name)
	term := lullHashValue(ofName, value, false, false)
	s.Lengths[kind] |= 1 << (len(name) % 64)
	for _, hash := range [...]uint64{ofName, term} {
		s.Filter[hash>>56] |= 1 << (hash >> 50 % 64)
	}
	return term
}

func (s *LullSelectors) admits(hash uint64) bool { return s.Filter[hash>>56]>>(hash>>50%64)&1 != 0 }

// lullHashName ignores the case of a header's name.
func lullHashName(kind LullKind, name string) uint64 {
	hash := uint64(kind+1) * lullOdd
	for i := range len(name) {
		c := name[i]
		if kind == LullInHeader && 'A' <= c && c <= 'Z' {
			c |= 0x20
		}
		hash = lullMix(hash, c)
	}
	return lullMix(^hash, '=')
}

func lullHashValue(hash uint64, value string, isEscaped, plusIsSpace bool) uint64 {
	for i := 0; i < len(value); i++ {
		c := value[i]
		if isEscaped && (c == '%' || c == '+') {
			c, i = lullUnescape(value, i, plusIsSpace)
		}
		hash = lullMix(hash, c)
	}
	return lullMix(hash, 0)
}

func lullMix(hash uint64, c byte) uint64 { return (hash ^ hash>>32 ^ uint64(c)) * lullOdd }

// A LullPicker tests one request.
type LullPicker struct {
	Selectors *LullSelectors
	// found has the hashes of the request's terms that some selector has. If there are too many, count goes on.
	found [32]uint64
	count int
}

// Header takes one line of the request's header. A cookie or a member of the baggage also counts by itself.
func (p *LullPicker) Header(name, value string) {
	if lullIsName(name, LullBaggageField) {
		p.list(LullInBaggage, value, ',')
	}
	if p.Selectors.Lengths[LullInHeader]>>(len(name)%64)&1 == 0 {
		return
	}
	ofName := lullHashName(LullInHeader, name)
	if !p.Selectors.admits(ofName) {
		return
	}
	p.note(lullHashValue(ofName, value, false, false))
	for cookies := value; cookies != "" && lullIsName(name, LullCookieField); {
		value, cookies = lullCut(cookies, ';')
		p.note(lullHashValue(ofName, lullTrim(value), false, false))
	}
}

// lullIsName compares a header's name with one in lower case.
func lullIsName(name, field string) bool {
	if len(name) != len(field) {
		return false
	}
	for i := range len(name) {
		if name[i]|0x20 != field[i] {
			return false
		}
	}
	return true
}

// Query takes the part of the request's URL after its question mark.
func (p *LullPicker) Query(query string) { p.list(LullInQuery, query, '&') }

func (p *LullPicker) list(kind LullKind, list string, separator byte) {
	for list != "" && p.Selectors.Lengths[kind] != 0 {
		var member string
		member, list = lullCut(list, separator)
		name, value := lullCut(member, '=')
		if kind == LullInBaggage {
			value, _ = lullCut(value, ';') // it may have properties
			name, value = lullTrim(name), lullTrim(value)
		}
		var buffer [64]byte
		ofName := lullHashName(kind, string(lullAppendUnescaped(buffer[:0], name, kind == LullInQuery)))
		if p.Selectors.admits(ofName) {
			p.note(lullHashValue(ofName, value, true, kind == LullInQuery))
		}
	}
}

func (p *LullPicker) note(term uint64) {
	if !p.Selectors.admits(term) || p.has(term) {
		return
	}
	if p.count < len(p.found) {
		p.found[p.count] = term
	}
	p.count++
}

func (p *LullPicker) has(term uint64) bool {
	for _, found := range p.found[:min(p.count, len(p.found))] {
		if found == term {
			return true
		}
	}
	return false
}

// Picks returns the selectors whose terms the request has had.
func (p *LullPicker) Picks() (picks LullPicks) {
	if p.count == 0 {
		return picks
	}
	list := p.Selectors.List[:min(p.Selectors.Count, LullMaxSelectors)]
	for i := range list {
		if !p.has(list[i].Terms[0]) {
			continue
		}
		selector := list[i]
		matches := selector.Sealed == selector.Seal(uint16(selector.Sealed))
		for _, term := range selector.Terms {
			matches = matches && p.has(term)
		}
		if matches {
			picks.add(uint16(selector.Sealed))
		}
	}
	picks.More = picks.More || p.count > len(p.found)
	return picks
}
