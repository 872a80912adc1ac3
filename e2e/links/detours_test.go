//go:build linux

package links

import (
	"slices"
	"strings"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
)

func checkDetours(f *fleet) {
	f.Admin.Do("break", "relay", "main.leaf", "--mine")
	for _, route := range []string{"held:a", "old-request:a", "prefixed:a", "apart:a", "retried:a"} {
		f.stopOn(route, func(int, *api.Hit) {
			if frames := f.stack(""); !slices.ContainsFunc(frames, func(frame api.Frame) bool { return frame.Function == "main.door" && !frame.Unproven }) {
				f.t.Errorf("%s does not lead to its request:%s", route, describe(frames))
			}
		}, "Lull-Tag", "admin")
	}
}

func checkUnsent(f *fleet) {
	f.Admin.Do("break", "relay", "main.leaf", "--mine")
	f.stopOn("unsent:a", func(int, *api.Hit) {
		if calls := rig.Ask[api.CallList](f.Admin, "calls").Calls; len(calls) != 1 || !strings.Contains(calls[0].Status, "maximum payload") {
			f.t.Errorf("a message that the client refused is listed as %+v", calls)
		}
	}, "Lull-Tag", "admin")
}

func checkRelayed(f *fleet) {
	f.Admin.Do("break", "relay", "main.leaf")
	f.stopOn("relayed:a", func(int, *api.Hit) {
		if frames := f.stack(""); !slices.ContainsFunc(frames, func(frame api.Frame) bool { return frame.Forwarded }) {
			f.t.Errorf("a request that was passed on with another body has no mark:%s", describe(frames))
		}
	})
}

// A message's own header picks it, whether or not it has a token.
func checkMessagePicks(f *fleet) {
	f.Admin.Do("break", "relay", "main.leaf", "--header", "Colour=teal")
	for _, tag := range []string{"", "another"} {
		f.stopOn("publish:a", func(_ int, hit *api.Hit) {
			if hit.Process != "a" {
				f.t.Errorf("it stopped in %s", hit.Process)
			}
		}, "Lull-Tag", tag)
	}
}

func checkCopiedHeaders(f *fleet) {
	f.Admin.Do("break", "relay", "main.leaf", "--mine")
	for route, want := range map[string]bool{"franz:a": false, "kafkago:a": false, "sarama:a": false, "processed:a": true} {
		f.stopOn(route, func(int, *api.Hit) {
			if frames := f.stack(""); slices.ContainsFunc(frames, func(frame api.Frame) bool { return frame.Forwarded }) != want {
				f.t.Errorf("%s: want forwarded=%v in:%s", route, want, describe(frames))
			}
		}, "Lull-Tag", "admin")
	}
}

// The message reaches its consumer's client before the breakpoint is set.
func checkWaitingTrace(f *fleet) {
	_, succeed := f.send("shelved:a", "Traceparent", "00-"+traceOf(7)+"-0000000000000001-01")
	succeed()
	f.Admin.Do("break", "relay", "main.onShelved", "--trace", traceOf(7))
	f.stopOn("unshelved:a", func(_ int, hit *api.Hit) {
		if hit.Trace != traceOf(7) {
			f.t.Errorf("the hit has the trace %q", hit.Trace)
		}
	})
}

// The request ends at once, so only its message is left.
func checkStepToLateConsumer(f *fleet) {
	f.Admin.Do("break", "relay", "main.serveHTTP", "--times", "1")
	_, request := f.request(f.t.Context(), "behind:a")
	request.URL.Path = "/"
	result := make(chan error, 1)
	go func() { result <- do(request) }()
	f.Admin.Wait()
	f.Admin.Do("step", "--remote", "--wait", "30s")
	if frames := f.stack(""); frames[0].Function != "main.onBehind" || !hasFunction(frames, "main.serveHTTP") {
		f.t.Errorf("the step ended in:%s", describe(frames))
	}
	f.resume()
	rig.Check(f.t, <-result)
}
