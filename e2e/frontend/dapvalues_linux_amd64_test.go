package frontend

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/google/go-dap"

	"lull.example/lull/e2e/rig"
)

func TestAnEditorSeesAPanicsMessageAndSetsTheRightEntry(t *testing.T) {
	s := startShop(t)
	e := s.openEditor()
	e.attach(object{})
	request[*dap.SetExceptionBreakpointsResponse](e, "setExceptionBreakpoints", object{"filters": []string{"panic"}})
	request[*dap.ConfigurationDoneResponse](e, "configurationDone", nil)
	rig.Check(t, os.WriteFile(filepath.Join(s.dir, "pricing.fail"), nil, 0o600))

	const message = "2 limits are out by 17 cents"
	stopped := await[*dap.StoppedEvent](e).Body
	equal(t, "the stop", stopped.Reason+": "+stopped.Text, "exception: "+message)
	equal(t, "the exception", request[*dap.ExceptionInfoResponse](e, "exceptionInfo", object{"threadId": 1}).Body.Description, message)

	evaluate := func(source string) dap.EvaluateResponseBody {
		return request[*dap.EvaluateResponse](e, "evaluate", object{"expression": source}).Body
	}
	limits := dap.VariablesArguments{VariablesReference: evaluate("main.limits").VariablesReference}
	rows := e.variables(limits)
	equal(t, "different names", len(rows), 2)
	for name, row := range rows {
		value := strconv.Itoa(rig.Must(strconv.Atoi(row.Value)) + 1)
		request[*dap.SetVariableResponse](e, "setVariable", object{"variablesReference": limits.VariablesReference, "name": name, "value": value})
	}
	for name, row := range e.variables(limits) {
		equal(t, "the value of "+rows[name].Value, row.Value, fmt.Sprint(rig.Must(strconv.Atoi(rows[name].Value))+1))
	}
}
