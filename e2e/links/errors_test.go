//go:build linux

package links

import (
	"fmt"
	"slices"
	"strings"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
)

// fail sends a request that must fail. The function that it returns waits for that.
func (f *fleet) fail(route string, headers ...string) (id int, wait func()) {
	id, request := f.request(f.t.Context(), route, headers...)
	result := make(chan error, 1)
	go func() { result <- do(request) }()
	return id, func() {
		if <-result == nil {
			f.t.Errorf("%s did not fail", route)
		}
	}
}

func hasFunction(frames []api.Frame, name string) bool {
	return slices.ContainsFunc(frames, func(f api.Frame) bool { return f.Function == name })
}

// Each server's failure stops with its error and its callers, and then its caller's does.
func checkErrors(f *fleet) {
	line := rig.Ask[api.Breakpoint](f.Admin, "break", "relay", "main.fail").Line
	f.Admin.Finish()
	if warning := rig.Ask[api.Breakpoint](f.Admin, "break", "*", "error").Warning; warning != "" {
		f.t.Errorf("the breakpoint has the warning %q", warning)
	}
	for way, want := range map[string]struct{ answer, handler, request string }{
		"http":  {"GET /: 502", "main.serveHTTP", "request.URL.RawQuery"},
		"h2":    {"GET /: 502", "main.serveHTTP", "request.URL.RawQuery"},
		"grpc":  {"/Relay/Do: Unknown", "main.viaGRPC", "request.Value"},
		"fast":  {"GET /: 502", "main.door", "message"},
		"fiber": {"GET /: 500", "main.door", "message"},
	} {
		_, succeed := f.send(way + ":a")
		succeed()
		id, wait := f.fail(way + ":a,fail:closed")
		hit := f.Admin.Wait()
		frames := f.stack("")
		if hit.Process != "a" || hit.Error != fmt.Sprintf("%s: closed for %d/, made at relay/calls.go:%d", want.answer, id, line) || !hasFunction(frames, want.handler) || !hasFunction(frames, "main.door") {
			f.t.Errorf("%s: the first stop is in %s, with %q:%s", way, hit.Process, hit.Error, describe(frames))
		}
		if got := f.Admin.Print(want.request); !strings.Contains(got, "closed") {
			f.t.Errorf("%s: %s is %s", way, want.request, got)
		}
		f.resume()
		hit = f.Admin.Wait()
		if hit.Process != "door" || !strings.HasPrefix(hit.Error, "GET /door: 502: ") {
			f.t.Errorf("%s: the second stop is in %s, with %q", way, hit.Process, hit.Error)
		}
		f.resume()
		wait()
	}
}

// A gRPC error that no line is known to have made names its handler. Its request, of protobuf's opaque API, is listed with its own fields.
func checkHandlers(f *fleet) {
	f.Admin.Do("break", "*", "error", "--times", "1")
	id, wait := f.fail("stock:a", "Lull-Tag", "admin")
	if got, want := f.Admin.Wait().Error, "/Stock/Take: Unknown: sold out; its handler is main.(*stock).Take"; got != want {
		f.t.Errorf("the error is %q, want %q", got, want)
	}
	calls := rig.Ask[api.CallList](f.Admin, "calls").Calls
	if want := fmt.Sprintf(`{Job: "%d/", Next: ?}`, id); len(calls) != 1 || calls[0].Request != want {
		f.t.Errorf("the calls are %+v, want one of %s", calls, want)
	}
	f.resume()
	wait()
}

// With no stop too, one request's failures are listed from the deepest up, and a count takes the deepest.
func checkErrorOrder(f *fleet) {
	for options, want := range map[string]string{
		"--capture": "b a door", "--log {code}": "b a door", "--capture --times 1": "b", "--snapshot": "b", "--capture --if code==502": "a door",
	} {
		breakpoint := rig.Ask[api.Breakpoint](f.Admin, "break", append([]string{"*", "error", "--header", "Customer=ada"}, strings.Fields(options)...)...)
		for _, customer := range []string{"adam", "ada"} {
			_, wait := f.fail("http:a,grpc:b,fail:"+customer, "Customer", customer)
			wait()
		}
		var got []string
		var hits []api.Hit
		rig.Until(f.t, "the failures are listed", func() bool {
			hits = rig.Must(api.GetHits.Call(f.t.Context(), f.api, api.HitsRequest{Breakpoint: breakpoint.ID})).Hits
			return len(hits) >= len(strings.Fields(want))
		})
		for _, hit := range hits {
			got = append(got, hit.Process)
			if !strings.Contains(hit.Error, "ada for") {
				f.t.Errorf("%s: a hit has the error %q, and the note %q", options, hit.Error, hit.Note)
			}
		}
		if strings.Join(got, " ") != want {
			f.t.Errorf("%s: the hits are in %v, want %s", options, got, want)
		}
		f.Admin.Finish()
	}
}
