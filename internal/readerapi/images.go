package readerapi

import (
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/image"
	"lull.example/lull/internal/target"
	"lull.example/lull/internal/token"
)

// Calls from the coordinator to a reader about images, whose processes may be long gone.
var (
	Roots        = rpc.NewMethod[About[api.None], image.Roots]("reader/roots")
	Outline      = rpc.NewMethod[About[api.None], target.Outline]("reader/outline")
	ImageSegment = rpc.NewMethod[InImage[api.Detail], api.Segment]("reader/image-segment")
	ImageLocals  = rpc.NewMethod[InImage[api.Place], api.VariableList]("reader/image-locals")
	ImageEval    = rpc.NewMethod[InImage[EvalRequest], api.Variable]("reader/image-eval")
	ImagePass    = rpc.NewMethod[InImage[PassRequest], hostapi.Reading]("reader/image-pass")
)

// InImage is a request about one part of a recorded stack.
type InImage[Request any] struct {
	Part image.Part `json:"part"`
	// Twin, if there is one, runs the same build now, so its host may have the source.
	Twin    *Subject `json:"twin,omitempty"`
	Request Request  `json:"request"`
}

// PassRequest is a hostapi.Pass without its part.
type PassRequest struct {
	Test string         `json:"test,omitempty"`
	Log  string         `json:"log,omitempty"`
	For  token.Selector `json:"for,omitzero"`
}
