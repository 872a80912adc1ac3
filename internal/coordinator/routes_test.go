package coordinator

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"io/fs"
	"iter"
	"maps"
	"path/filepath"
	"strings"
	"testing"

	"lull.example/lull/internal/base/must"
)

// duties has each route's least role, whether it shows its user at work, and whether its reply waits for the audit log.
// Set, Invite, Revoke and the like write their own entries before they act.
var duties = map[string]string{
	`"GET /metrics"`:           "look",
	"api.GetStatus":            "look",
	"api.WhoAmI":               "look",
	"api.Watch":                "look",
	"api.Wait":                 "look",
	"api.GetBreakpoints":       "look",
	"api.GetHits":              "look",
	"api.GetStack":             "look work",
	"api.GetTree":              "look work",
	"api.GetLocals":            "look work",
	"api.Eval":                 "look work",
	"api.EvalGroup":            "look work",
	"api.GetGoroutines":        "look work",
	"api.GetCalls":             "look work",
	"api.GetRequests":          "look work",
	"api.GetSource":            "look work",
	"api.GetSnapshots":         "look",
	"api.GetSteps":             "look work",
	"api.GetSymbols":           "look work",
	"api.GetClockHistory":      "look",
	"api.Locate":               "look work",
	"api.GetTimeline":          "look",
	"api.GetMasks":             "look",
	"api.ChangeMasks":          "admin",
	"api.Diagnose":             "look",
	"api.Ready":                "look",
	"api.EndSession":           "look audited",
	"api.Break":                "look work audited",
	"api.Change":               "snapshot work audited",
	"api.Clear":                "snapshot work audited",
	"api.StepCopy":             "snapshot work",
	"api.GetSaved":             "snapshot work",
	"api.Discard":              "snapshot work audited",
	"api.TakeSnapshot":         "snapshot work audited",
	"api.Pause":                "debug work audited",
	"api.Continue":             "debug work audited",
	"api.Step":                 "debug work audited",
	"api.Set":                  "debug work",
	"api.Invite":               "admin",
	"api.Revoke":               "admin",
	"api.Forget":               "admin audited",
	"api.ReportOutside":        "admin",
	"api.CatchUp":              "admin",
	"api.GetAudit":             "admin",
	"api.Backup":               "admin",
	"api.Recover":              "admin",
	"readerapi.Join":           "admin",
	"readerapi.GetAgenda":      "admin",
	"readerapi.FindBuild":      "admin",
	"readerapi.GetSource":      "admin",
	"readerapi.Locate":         "admin",
	"readerapi.GetBlock":       "admin",
	"readerapi.GetBuild":       "admin",
	"hostapi.PlanLeg":          "host",
	"hostapi.GetPlans":         "host",
	"hostapi.Join":             "host",
	"hostapi.AwaitCommit":      "host",
	"hostapi.Echo":             "host",
	"hostapi.Linger":           "host",
	"hostapi.Leave":            "host",
	"hostapi.Report":           "host",
	"hostapi.Ration":           "host",
	"hostapi.Count":            "host",
	"hostapi.CatchUp":          "host",
	"hostapi.PastCount":        "host",
	"hostapi.AwaitCertain":     "host",
	"hostapi.AwaitRecall":      "host",
	"hostapi.Announce":         "host",
	"hostapi.NoteDelay":        "host",
	"hostapi.Sight":            "host",
	"hostapi.KeepSighting":     "host",
	"hostapi.AwaitSnapshot":    "host",
	"hostapi.GetOutline":       "host",
	"hostapi.BeginSeries":      "host",
	"hostapi.LeaveSeries":      "host",
	"hostapi.AskCheckpoint":    "host",
	"hostapi.PutCheckpoint":    "host",
	"hostapi.AwaitStored":      "host",
	"hostapi.FindOpenPeers":    "host",
	"hostapi.ReportCramped":    "host",
	"hostapi.Unclaim":          "host",
	"hostapi.ReportStep":       "host",
	"hostapi.Callers":          "host",
	"hostapi.ReadPasses":       "host",
	"hostapi.GetRoots":         "host",
	"hostapi.Secure":           "host",
	"hostapi.HandOverSegments": "host",
	"hostapi.Keep":             "host",
}

func TestEachRouteHasItsDuties(t *testing.T) {
	found := 0
	for route, call := range routesIn("routes.go") {
		found++
		if want, isListed := duties[route]; !isListed || dutiesOf(call) != want {
			t.Errorf("%s has %q, and the table says %q", route, dutiesOf(call), want)
		}
	}
	if found != len(duties) {
		t.Errorf("there are %d routes, and the table has %d", found, len(duties))
	}
}

// otherGuards has each route outside routes.go, and its guard. They are between coordinators, pass a call on to the leader, or serve while a home is refused or lacks company.
var otherGuards = map[string]string{
	"blobs/transfer_linux.go getPart":     "guard",
	"blobs/transfer_linux.go pull":        "guard",
	"blobs/transfer_linux.go askCaughtUp": "guard",
	"founding.go api.WhoAmI":              "ownHome",
	"founding.go api.Invite":              "ownHome",
	`founding.go "/"`:                     "",
	"member.go m.segments":                "m.guardSegments",
	"member.go getKey":                    "m.Guard",
	`member.go "POST /api/"`:              "",
	`member.go "GET /metrics"`:            "",
	"replica/transport.go askStanding":    "m.Guard",
	"replica/transport.go contest":        "m.Guard",
	"replica/transport.go askHears":       "m.guardEra",
	"replica/transport.go askHasCommit":   "m.guardEra",
	"replica/transport.go admit":          "m.guardEra",
	"replica/transport.go appendEntries":  "m.guardRaft",
	"replica/transport.go requestVote":    "m.guardRaft",
	"replica/transport.go preVote":        "m.guardRaft",
	"replica/transport.go takeOver":       "m.guardRaft",
	"replica/transport.go sendPart":       "m.guardRaft",
	"restore/refusal.go api.WhoAmI":       "r.ownHome",
	"restore/refusal.go api.Invite":       "r.ownHome",
	"restore/refusal.go api.Recover":      "r.ownHome",
	"restore/refusal.go hostapi.Join":     "r.Tickets.Needs(api.RoleHost)",
	`restore/refusal.go "/"`:              "",
}

func TestNoRouteEscapesTheTables(t *testing.T) {
	found := map[string]string{}
	err := filepath.WalkDir(".", func(path string, _ fs.DirEntry, err error) error {
		if filepath.Ext(path) != ".go" || path == "routes.go" || strings.HasSuffix(path, "_test.go") {
			return err
		}
		for route, call := range routesIn(path) {
			guard := ""
			if len(call.Args) > 2 {
				guard = types.ExprString(call.Args[2])
			}
			found[filepath.ToSlash(path)+" "+route] = guard
		}
		return err
	})
	if err != nil || !maps.Equal(found, otherGuards) {
		t.Errorf("the routes and their guards are\n%q\nand the table has\n%q\n%v", found, otherGuards, err)
	}
}

// routesIn yields each route that a file registers, and the call that does so.
func routesIn(file string) iter.Seq2[string, *ast.CallExpr] {
	return func(yield func(string, *ast.CallExpr) bool) {
		for node := range ast.Preorder(must.Get(parser.ParseFile(token.NewFileSet(), file, nil, 0))) {
			call, isCall := node.(*ast.CallExpr)
			if !isCall {
				continue
			}
			route, isRoute := strings.CutSuffix(strings.TrimSuffix(types.ExprString(call.Fun), "Func"), ".Handle")
			if isRoute && route == "mux" {
				route = types.ExprString(call.Args[0])
			}
			if isRoute && !yield(route, call) {
				return
			}
		}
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
		if uses[role] || uses[role+".Protect"] || uses["api.Role"+strings.ToUpper(role[:1])+role[1:]] {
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
