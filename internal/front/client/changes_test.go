package client

import (
	"testing"

	"lull.example/lull/internal/api"
)

func TestALocalThatSometimesEqualsAGlobalHasAllItsChanges(t *testing.T) {
	const global = "0"
	var steps []api.Hit
	var readings []stepReading
	for _, value := range []string{"0", "5", "5", "0", "5"} {
		steps = append(steps, api.Hit{Function: "main.send"})
		readings = append(readings, stepReading{isLocal: value != global, value: api.Variable{Value: value}})
	}
	got := ""
	for _, v := range changesIn(steps, readings).Values {
		got += v.Value
	}
	if got != "0505" {
		t.Errorf("the changes are %s", got)
	}
}
