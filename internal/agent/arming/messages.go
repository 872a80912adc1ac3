package arming

import (
	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/token"
)

// hookSettings are what the hooks of every member need of some orders. A breakpoint
// in any group counts, since nothing says which services a request or a message will lead to.
type hookSettings struct {
	of     *hostapi.Orders
	wanted token.Wanted
	picks  *token.PickTable
}

func settingsOf(orders *hostapi.Orders) *hookSettings {
	var wanted token.Wanted
	var traces []token.TraceID
	terms := map[token.Pick][]token.Term{}
	for _, intent := range orders.Intents.ByID {
		if intent.Disabled {
			continue
		}
		wanted |= messagesFor(intent)
		if intent.Location == api.AtError {
			wanted |= token.WantsErrors
		}
		if intent.Selects() {
			wanted |= token.WantsClearStacks
		}
		if trace := intent.Selector().Trace; !trace.IsZero() {
			traces = append(traces, trace)
		}
		if intent.Pick != 0 {
			terms[intent.Pick], _ = hostapi.TermsOf(intent.BreakpointSpec) // the coordinator has checked them
		}
	}
	return &hookSettings{orders, wanted, token.NewPickTable(terms, traces...)}
}

// messagesFor says which messages need a token for a breakpoint. Those of a tagged or picked request always have one.
func messagesFor(intent hostapi.Intent) token.Wanted {
	selector := intent.Selector()
	switch {
	case selector.Owner == 0 && selector.Pick == 0 && !selector.Trace.IsZero():
		return token.WantsTraced
	case intent.Log != "":
		return 0
	case selector.Owner != 0:
		return token.WantsOwner(selector.Owner)
	case selector.Pick != 0:
		return token.WantsOwner(token.Tag(selector.Pick))
	}
	return token.WantsAll
}

// markMessages tells a member which of its messages need a token, and which requests to pick.
func (a *Armer) markMessages(m *members.Member) {
	if m.Local == nil {
		return
	}
	settings, orders := a.settings.Load(), a.config.Orders.Get()
	if settings == nil || settings.of != orders {
		settings = settingsOf(orders)
		a.settings.Store(settings)
	}
	if records, err := m.Local.CallRecords(m.Local); err == nil {
		_ = records.SetPicks(m.Local, settings.picks)
		_ = records.SetWanted(m.Local, settings.wanted) // it has ended, or is an older lull's
	}
}
