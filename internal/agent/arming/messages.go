package arming

import (
	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/token"
)

// markMessages tells a member which of its messages need a token. A breakpoint in any
// group counts, since nothing says which services a message will lead to.
func (a *Armer) markMessages(m *members.Member) {
	if m.Local == nil {
		return
	}
	var wanted token.Wanted
	for _, intent := range a.config.Orders.Get().Intents.ByID {
		switch selector := intent.Selector(); {
		case intent.Disabled:
		case selector.Owner != 0: // a tagged request's messages always have one
			if intent.Log == "" {
				wanted |= token.WantsOwner(selector.Owner)
			}
		case !selector.Trace.IsZero():
			wanted |= token.WantsTraced
		case intent.Log == "":
			wanted |= token.WantsAll
		}
	}
	if records, err := m.Local.CallRecords(m.Local); err == nil {
		_ = records.SetWanted(m.Local, wanted) // it has ended, or is an older lull's
	}
}
