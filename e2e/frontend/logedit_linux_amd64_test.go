package frontend

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-dap"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
)

func TestALogpointThatIsEditedBetweenStepsShowsEachPass(t *testing.T) {
	const turns = 4
	s := startShop(t)
	e, line, console := s.openEditor(), lineOf("squares[i] = i * i"), ""
	setMessage := func(version int) {
		e.setBreakpoints(shopSource, dap.SourceBreakpoint{Line: line - 2},
			dap.SourceBreakpoint{Line: line, Condition: fmt.Sprint("i < ", turns), LogMessage: fmt.Sprint("turn {i} in version ", version)})
	}
	nextEvent := func() string {
		event := await[dap.EventMessage](e)
		if output, isOutput := event.(*dap.OutputEvent); isOutput {
			console += output.Body.Output
		}
		return event.GetEvent().Event
	}
	step := func() int {
		request[*dap.NextResponse](e, "next", object{"threadId": 1})
		for nextEvent() != "stopped" {
		}
		return e.frames()[0].Line
	}
	e.attach(object{})
	setMessage(0)
	request[*dap.ConfigurationDoneResponse](e, "configurationDone", nil)
	price := s.order(1)
	await[*dap.StoppedEvent](e)
	for turn := range turns - 2 {
		for step() != line {
		}
		step()
		setMessage(turn + 1)
	}
	request[*dap.ContinueResponse](e, "continue", object{"threadId": 1})
	price()
	var hits []api.Hit
	rig.Until(t, "the stop and each pass are listed", func() bool {
		hits = rig.Ask[api.HitList](s.User, "hits").Hits
		return len(hits) > turns
	})
	hits = slices.DeleteFunc(hits, func(hit api.Hit) bool { return hit.Kind != api.HitLog })
	for !strings.Contains(console, hits[len(hits)-1].Message) { // the editor gets them in the list's order
		nextEvent()
	}
	for turn := range turns {
		equal(t, fmt.Sprint("how often turn ", turn, " is shown"), strings.Count(console, fmt.Sprint("turn ", turn, " in")), 1)
	}
}
