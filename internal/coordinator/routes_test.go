package coordinator

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"strings"
	"testing"

	"lull.example/lull/internal/base/must"
)

// duties has each route's least role, whether it shows its user at work, and whether its reply waits for the audit log.
// Set, Invite, Revoke and the like write their own entries before they act.
var duties = map[string]string{
	`"GET /metrics"`:        "look",
	"api.GetStatus":         "look",
	"api.WhoAmI":            "look",
	"api.Watch":             "look",
	"api.Wait":              "look",
	"api.GetBreakpoints":    "look",
	"api.GetHits":           "look",
	"api.GetStack":          "look work",
	"api.GetTree":           "look work",
	"api.GetLocals":         "look work",
	"api.Eval":              "look work",
	"api.EvalGroup":         "look work",
	"api.GetGoroutines":     "look work",
	"api.GetCalls":          "look work",
	"api.GetRequests":       "look work",
	"api.GetSource":         "look work",
	"api.GetSnapshots":      "look",
	"api.GetSteps":          "look work",
	"api.GetSymbols":        "look work",
	"api.GetClockHistory":   "look",
	"api.Locate":            "look work",
	"api.GetTimeline":       "look",
	"api.Diagnose":          "look",
	"api.EndSession":        "look audited",
	"api.Break":             "look work audited",
	"api.Change":            "snapshot work audited",
	"api.Recount":           "snapshot work audited",
	"api.Clear":             "snapshot work audited",
	"api.GetSaved":          "snapshot work",
	"api.Discard":           "snapshot work audited",
	"api.TakeSnapshot":      "snapshot work audited",
	"api.Pause":             "debug work audited",
	"api.Continue":          "debug work audited",
	"api.Step":              "debug work audited",
	"api.Set":               "debug work",
	"api.Invite":            "admin",
	"api.Revoke":            "admin",
	"api.Forget":            "admin audited",
	"api.ReportOutside":     "admin",
	"api.CatchUp":           "admin",
	"api.GetAudit":          "admin",
	"api.Backup":            "admin",
	"api.Recover":           "admin",
	"readerapi.Join":        "admin",
	"readerapi.GetAgenda":   "admin",
	"readerapi.FindBuild":   "admin",
	"readerapi.GetSource":   "admin",
	"readerapi.GetBlock":    "admin",
	"readerapi.GetBuild":    "admin",
	"hostapi.PlanLeg":       "host",
	"hostapi.GetPlans":      "host",
	"hostapi.Join":          "host",
	"hostapi.AwaitCommit":   "host",
	"hostapi.Linger":        "host",
	"hostapi.Leave":         "host",
	"hostapi.Report":        "host",
	"hostapi.Ration":        "host",
	"hostapi.Count":         "host",
	"hostapi.CatchUp":       "host",
	"hostapi.PastCount":     "host",
	"hostapi.AwaitRecall":   "host",
	"hostapi.Announce":      "host",
	"hostapi.NoteDelay":     "host",
	"hostapi.Sight":         "host",
	"hostapi.KeepSighting":  "host",
	"hostapi.AwaitSnapshot": "host",
	"hostapi.AwaitStored":   "host",
	"hostapi.FindOpenPeers": "host",
	"hostapi.ReportCramped": "host",
	"hostapi.Unclaim":       "host",
	"hostapi.ReportStep":    "host",
	"hostapi.Callers":       "host",
	"hostapi.ReadPasses":    "host",
	"hostapi.GetRoots":      "host",
	"hostapi.Keep":          "host",
}

func TestEachRouteHasItsDuties(t *testing.T) {
	found := 0
	for node := range ast.Preorder(must.Get(parser.ParseFile(token.NewFileSet(), "routes.go", nil, 0))) {
		call, isCall := node.(*ast.CallExpr)
		if !isCall {
			continue
		}
		route, isRoute := strings.CutSuffix(strings.TrimSuffix(types.ExprString(call.Fun), "Func"), ".Handle")
		if !isRoute {
			continue
		}
		if route == "mux" {
			route = types.ExprString(call.Args[0])
		}
		found++
		if want, isListed := duties[route]; !isListed || dutiesOf(call) != want {
			t.Errorf("%s has %q, and the table says %q", route, dutiesOf(call), want)
		}
	}
	if found != len(duties) {
		t.Errorf("there are %d routes, and the table has %d", found, len(duties))
	}
}

func dutiesOf(route *ast.CallExpr) string {
	uses := map[string]bool{}
	ast.Inspect(route, func(node ast.Node) bool {
		if expr, isExpr := node.(ast.Expr); isExpr {
			uses[types.ExprString(expr)] = true
		}
		_, isField := node.(*ast.SelectorExpr)
		return !isField
	})
	var words []string
	for _, role := range []string{"look", "snapshot", "debug", "admin", "host"} {
		if uses[role] || uses[role+".Protect"] {
			words = append(words, role)
		}
	}
	if uses["c.atWork"] {
		words = append(words, "work")
	}
	if uses["confirmed"] {
		words = append(words, "audited")
	}
	return strings.Join(words, " ")
}
