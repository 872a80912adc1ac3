//go:build linux

package links

import (
	"fmt"
	"slices"
	"strings"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
)

// A request's calls are listed whole and in order, with none of another request's, in a stop and after it.
func checkCalls(f *fleet) {
	const route = "http:a,ask:b,franz:b"
	check := func(id int, list api.CallList, first string) {
		var got []string
		for _, call := range list.Calls {
			if !strings.Contains(call.Operation, "/await") {
				got = append(got, fmt.Sprint(call.Depth, " ", call.Process, " ", call.Finished, " ", call.Status, "|", call.Request, "|", strings.TrimSpace(call.Reply)))
			}
		}
		refused, answered := fmt.Sprintf("1 a true 502 Bad Gateway||closed for %d/", id), "1 a true 200 OK||"
		want := []string{
			first, refused, answered, refused, answered,
			fmt.Sprintf(`1 a true Unknown: closed for %[1]d/|{Value: "%[1]d/fail:closed"}|`, id),
			fmt.Sprintf(`1 a true OK|{Value: "%[1]d/answer:"}|{Value: "%[1]d/answer:"}`, id),
			refused, answered, fmt.Sprintf("1 a true sent|%d/|", id),
		}
		if !slices.Equal(got, want) || !list.Calls[0].LeadsToHit || list.Calls[1].LeadsToHit || len(list.Notes) > 0 {
			f.t.Errorf("the calls are\n%s\nwant\n%s\nin %+v", strings.Join(got, "\n"), strings.Join(want, "\n"), list)
		}
	}
	for option, header := range map[string]string{"--mine": "Lull-Tag", "--header=Customer=admin": "Customer"} {
		f.Admin.Do("break", "relay", "main.leaf", option)
		_, succeed := f.send(route, "Lull-Tag", "another")
		succeed()
		var id int
		var stored string
		f.stopOn(route, func(sent int, hit *api.Hit) {
			id, stored = sent, hit.ID
			check(id, rig.Ask[api.CallList](f.Admin, "calls"), "0 door false ||")
		}, header, "admin")
		check(id, rig.Ask[api.CallList](f.Admin, "calls", "--hit", stored), "0 door true 200 OK||")
		f.Admin.Finish()
	}
	f.Admin.Do("break", "relay", "main.leaf")
	f.stopOn("http:a", func(int, *api.Hit) { f.Admin.Refused("tagged or picked", "calls") })
}

func checkChanges(f *fleet) {
	breakpoint := rig.Ask[api.Breakpoint](f.Admin, "break", "relay", "main.ask", "--record", "14")
	_, succeed := f.send("ask:a")
	succeed()
	var hits []api.Hit
	rig.Until(f.t, "the record is listed", func() bool {
		hits = rig.Must(api.GetHits.Call(f.t.Context(), f.api, api.HitsRequest{Breakpoint: breakpoint.ID})).Hits
		return len(hits) > 0
	})
	list := rig.Ask[api.StepList](f.Admin, "steps", "--hit", hits[0].ID, "--changes", "failures")
	var got []string
	for i, step := range list.Steps {
		got = append(got, list.Values[i].Value+"="+f.Admin.Print("failures", "--hit", step.ID))
	}
	if want := []string{"0=0", "1=1", "2=2"}; !slices.Equal(got, want) {
		f.t.Errorf("the changes are %v, want %v", got, want)
	}
	f.Admin.Refused("no step has a value", "steps", "--hit", hits[0].ID, "--changes", "nothing")
}
