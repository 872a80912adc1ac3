package mcp

import (
	"cmp"
	"errors"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/front/client"
)

// stepRadius is how many lines are shown on each side of a step's.
const stepRadius = 2

type privateStepInput struct {
	Hit      string `json:"hit" jsonschema:"the id of a snapshot, or of an earlier private step"`
	Kind     string `json:"kind" jsonschema:"next, step, stepout, back, remote for the request's next handler in another service, libraries to step into a library, or until"`
	Group    string `json:"group,omitempty" jsonschema:"for until and remote: the group to go to; by default any"`
	Location string `json:"location,omitempty" jsonschema:"for until: file.go:LINE, or a function"`
}

// A copyFrame is a frame of the goroutine that private steps follow.
type copyFrame struct {
	Hit   string `json:"hit" jsonschema:"the id of a snapshot, or of a private step"`
	Frame int    `json:"frame,omitempty" jsonschema:"the number of the frame in which the expression is meant; 0 by default"`
}

func (in copyFrame) scope() api.Scope { return api.Scope{Hit: in.Hit, Frame: in.Frame} }

type whatIfInput struct {
	copyFrame
	Variable string `json:"variable" jsonschema:"a variable, or a part of one"`
	Value    string `json:"value" jsonschema:"a Go expression"`
}

type findWriteInput struct {
	copyFrame
	Expression string `json:"expression" jsonschema:"a variable, or a part of one"`
	Back       bool   `json:"back,omitempty" jsonschema:"go back to the last write since the snapshot, and not on to the next"`
}

// addPrivateTools adds those that run a private copy. They change nothing, so an agent's host need not ask its user.
func (a *agent) addPrivateTools() {
	addTool(a, "step_snapshot", reads, "Step a private copy of a snapshot, forward or back. It holds nobody. The answer has the new line, its variables, and a hit to read or go on from.",
		func(u use, in privateStepInput) error {
			step := api.StepRequest{Kind: api.StepKind(in.Kind), Group: in.Group}
			if (step.Kind == api.StepUntil) != (in.Location != "") {
				return errors.New("the kind until and a location go together")
			}
			if step.Kind == api.StepUntil {
				place := api.BreakpointSpec{Group: cmp.Or(in.Group, api.AnyGroup), Location: in.Location}
				client.Locate(&place)
				step.Until(place)
			}
			return u.stepCopy(step.InCopy(in.Hit))
		})
	addTool(a, "what_if", reads, "Assign a variable in a private copy of a snapshot, and never in a service. Step on from the answer's hit to see what would follow.",
		func(u use, in whatIfInput) error {
			return u.stepCopy(api.SetRequest{Scope: in.scope(), Target: in.Variable, Value: in.Value}.InCopy())
		})
	addTool(a, "find_write", reads, "Run a private copy to the statement that next writes a variable, or back to the one that last wrote it.", func(u use, in findWriteInput) error {
		return u.stepCopy(api.CopyStepRequest{Scope: in.scope(), Kind: api.StepChanges, Expr: in.Expression, Back: in.Back})
	})
}

// stepCopy answers with the source and the variables too, since each further call costs an agent a turn.
func (u use) stepCopy(request api.CopyStepRequest) error {
	step, err := client.Outlast(u.ctx, u.fleet, api.StepCopy, request)
	if err != nil {
		return err
	}
	hit := step.Hit
	if u.out.CopyStep(request.Kind, step); request.Kind != api.StepSet {
		if source, err := client.Source(u.ctx, u.fleet, api.Frame{Hit: hit.ID, Process: hit.Process, File: hit.File, Line: hit.Line}); err == nil { // or else the tool source says why
			u.out.Source(source, hit.Line, hit.Line, stepRadius)
		}
		if list, err := client.Outlast(u.ctx, u.fleet, api.GetLocals, api.LocalsRequest{Scope: api.Scope{Hit: hit.ID}}); err != nil {
			u.out.Linef("The variables cannot be read: %v", err)
		} else {
			u.out.Variables(list.Variables)
		}
	}
	u.out.Linef("Read it or go on as hit %s", hit.ID)
	return nil
}
