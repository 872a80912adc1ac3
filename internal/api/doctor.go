package api

import "lull.example/lull/internal/base/rpc"

// Diagnose checks every host. Every role may call it.
var Diagnose = rpc.NewMethod[DiagnoseRequest, Diagnosis]("diagnose")

// DiagnoseRequest chooses the checks.
type DiagnoseRequest struct {
	// BeforePause asks only for what will notice a pause, and only if the caller
	// has not been told yet.
	BeforePause bool `json:"before_pause,omitempty"`
}

// A Diagnosis is the result of `lull doctor`.
type Diagnosis struct {
	Findings []Finding `json:"findings"`
}

// A Level says how much a finding matters.
type Level string

// Levels of findings.
const (
	Fine    Level = "ok"
	Warning Level = "warning" // lull works, with a limit
	Failure Level = "error"   // lull does not work
)

// A Finding is the result of one check. Unless it is Fine, Text says what to do.
type Finding struct {
	Level Level  `json:"level"`
	Check string `json:"check"`
	Host  string `json:"host,omitempty"`
	Text  string `json:"text"`
}
