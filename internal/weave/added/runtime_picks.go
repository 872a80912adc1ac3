//go:build ignore

package runtime

// Which selectors have picked a request. See LullSelectors.

import "unsafe"

// LullMayBePicked reports whether a request must go through LullPick. It unpacks the usual token of one that need not.
func LullMayBePicked(in *LullInbound) bool {
	if in.Token.Followed == LullFromRoot && lullCore.Selectors.Count == 0 {
		in.Token.Followed = 0
	}
	return in.Token.Followed != 0 || lullCore.Selectors.Count != 0 && in.Token.Caller.Call == 0
}

// Tests prepares p for a request that is not yet served. It reports whether p needs its headers and query.
func (p *LullPicker) Tests(in *LullInbound) bool {
	p.Selectors = &lullCore.Selectors
	return lullCore.Selectors.Count != 0 && in.Token.Enters()
}

// LullPick returns the request with the picks that p has found, or that its token has brought.
func LullPick(in *LullInbound, p *LullPicker) *LullInbound {
	return lullWithPicks(in, p.picksWith(&in.Token))
}

func lullWithPicks(in *LullInbound, picks LullPicks) *LullInbound {
	if picks == (LullPicks{}) {
		return in
	}
	if in.ID&LullTraced == 0 {
		larger := new(LullTracedInbound)
		larger.Request, in = *in, &larger.Request
	}
	in.ID |= LullPicked
	*lullPicksOf(in) = picks
	return in
}

func (p *LullPicker) picksWith(t *LullToken) LullPicks {
	enters, brought := t.Enters(), t.Unpack(lullCore.TagKey)
	if enters && p != nil {
		return p.Picks()
	}
	return brought
}

// lullPicksOf takes a request that has LullPicked.
func lullPicksOf(in *LullInbound) *LullPicks { return &(*LullTracedInbound)(unsafe.Pointer(in)).Picks }

// lullIsChosen reports whether a request is tagged or picked.
func lullIsChosen(in *LullInbound) bool { return in.Token.Tag != 0 || in.ID&LullPicked != 0 }

// lullIsFollowed is also true of a request whose trace some breakpoint names.
func lullIsFollowed(in *LullInbound) bool {
	mayBeNamed := in.ID&LullTraced != 0 && lullCore.Wanted&LullWantsTraced != 0
	return lullIsChosen(in) || mayBeNamed && lullCore.Selectors.HasTrace((*LullTracedInbound)(unsafe.Pointer(in)).Trace)
}

// lullIsAwaited reports whether some breakpoint that shows callers may be for just this request's tag or picks.
func lullIsAwaited(in *LullInbound) bool {
	isWanted := func(number uint32) bool { return number != 0 && lullCore.Wanted&LullWantsOwner(number) != 0 }
	for i := 0; i < LullMaxPicks && in.ID&LullPicked != 0; i++ {
		if isWanted(uint32(lullPicksOf(in).Numbers[i])) {
			return true
		}
	}
	return isWanted(in.Token.Tag)
}
