//go:build linux

package links

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/knownbug"
	"lull.example/lull/internal/fleettest"
)

// A repliesFleet has the one service of testdata/links/replies.
type repliesFleet struct {
	rig.Fleet
	t       *testing.T
	address string
	clients []*http.Client // for HTTP/1.1 and HTTP/2
}

func TestReplies(t *testing.T) {
	t.Parallel()
	var second http.Protocols
	second.SetUnencryptedHTTP2(true)
	program := rig.Program(rig.Lull(), source+"/replies")
	f := &repliesFleet{Fleet: rig.Start(t, fleettest.Config{Hosts: 1}), clients: []*http.Client{{Transport: &http.Transport{}}, {Transport: &http.Transport{Protocols: &second}}}}
	file := filepath.Join(f.Dir, "address")
	rig.Must(f.Hosts[0].Launch("replies", "replies", program, file))
	rig.Until(t, "it listens", func() bool {
		address, _ := os.ReadFile(file)
		f.address = string(address)
		return f.address != ""
	})
	for name, check := range map[string]func(*repliesFleet){
		"workers": checkWorkersErrors, "rpc": checkRPCErrors, "expect": checkExpect, "streams": checkSharedUploads, "early": checkEarlyReplies,
		"unsent": checkUnsentErrors, "batch": checkRequestInBody,
	} {
		t.Run(name, func(t *testing.T) {
			defer f.Admin.Finish()
			f.t = t
			check(f)
		})
	}
}

// post sends a request with the headers that are given as names and values, and waits for its end.
func (f *repliesFleet) post(ctx context.Context, client *http.Client, path string, headers ...string) {
	request := rig.Must(http.NewRequestWithContext(ctx, http.MethodPost, f.address+path, strings.NewReader("-\n")))
	for pair := range slices.Chunk(headers, 2) {
		request.Header.Set(pair[0], pair[1])
	}
	if reply, err := client.Do(request); err == nil {
		_, _ = io.Copy(io.Discard, reply.Body)
		_ = reply.Body.Close()
	}
}

// hits waits until a breakpoint has so many.
func (f *repliesFleet) hits(breakpoint api.Breakpoint, count int) (hits []api.Hit) {
	rig.Until(f.t, fmt.Sprint(count, " hits are listed"), func() bool {
		hits = rig.Ask[api.HitList](f.Admin, "hits", "--breakpoint", fmt.Sprint(breakpoint.ID)).Hits
		return len(hits) >= count
	})
	return hits
}

// errorsAtStops sends a request, and returns the error of each of its stops.
func (f *repliesFleet) errorsAtStops(client *http.Client, path string, visit func(), headers ...string) (texts []string) {
	ended := make(chan bool, 1)
	go func() {
		f.post(f.t.Context(), client, path, headers...)
		ended <- true
	}()
	rig.Until(f.t, path+" is answered", func() bool {
		for state := rig.Ask[api.Status](f.Admin, "status").FleetState; state.Hit != nil; state = rig.Ask[api.FleetState](f.Admin, "continue") {
			text, _, _ := strings.Cut(state.Hit.Error, ", made at replies/main.go:")
			if texts = append(texts, text); text != state.Hit.Error {
				texts = append(texts, "placed")
			}
			visit()
		}
		return len(ended) > 0
	})
	return texts
}

// Whichever goroutine writes the status, the hit is that of the response's request, with its picks.
func checkWorkersErrors(f *repliesFleet) {
	f.Admin.Do("break", "replies", "error", "--header", "Customer=ada", "--if", `request.Method == "POST"`)
	for _, client := range f.clients {
		for _, c := range []struct{ path, customer, want string }{
			{"/queued", "ada", "POST /queued: 500: no template, placed"},
			{"/queued", "bob", ""},
			{"/queued?bare=1", "ada", "POST /queued: 503"},
			{"/lazy", "ada", "POST /lazy: 500: no template, placed"},
			{"/lazy", "bob", ""},
			{"/lazy", "ada", "POST /lazy: 500: no template, placed"},
			{"/started", "ada", "POST /started: 500: no template, placed"},
			{"/long", "ada", "POST /long: 500: " + strings.Repeat("€", 66) + "…"},
		} {
			got := f.errorsAtStops(client, c.path, func() {
				if frames := rig.Ask[api.Stack](f.Admin, "stack").Frames; !hasFunction(frames, "net/http.(*ServeMux).ServeHTTP") || slices.ContainsFunc(frames, func(f api.Frame) bool { return f.Unproven }) {
					f.t.Errorf("%+v: the stack lacks the handler:%s", c, describe(frames))
				}
			}, "Customer", c.customer)
			if strings.Join(got, ", ") != c.want {
				f.t.Errorf("%+v: the errors are %q", c, got)
			}
		}
	}
}

// A failed call is one hit in each handler that it passes, though its HTTP status is 200.
func checkRPCErrors(f *repliesFleet) {
	f.Admin.Do("break", "replies", "error")
	const unary, stream = "POST /Bank/Unary: NotFound: 100% gone", "POST /Bank/Stream: NotFound: 100% gone"
	for query, want := range map[string]string{
		"grpc&method=/Bank/Unary&fail=1": unary, "web&method=/Bank/Unary&fail=1": unary, "connect&method=/Bank/Unary&fail=1": "POST /Bank/Unary: 404: 100% gone",
		"grpc&method=/Bank/Stream&fail=1": stream, "web&method=/Bank/Stream&fail=1": stream, "connect&method=/Bank/Stream&fail=1": stream,
		"grpc&method=/Bank/Stream": "", "connect&method=/Bank/Stream": "", "connect&method=/Bank/Unary": "", "grpc&method=/Proxy/Do": "",
		"grpc&method=/Proxy/Do&fail=1": stream + ", POST /Proxy/Do: NotFound: 100% gone",
		"grpc&method=/Nested/Do":       "/Nested/Do: Aborted: busy, placed",
	} {
		if got := f.errorsAtStops(f.clients[0], "/call?protocol="+query, func() {}); strings.Join(got, ", ") != want {
			f.t.Errorf("%s: the errors are %q, want %s", query, got, want)
		}
	}
}

// A hit is for the error that a request's client gets, and has that one's text.
func checkUnsentErrors(f *repliesFleet) {
	f.Admin.Do("break", "replies", "error")
	const large = ": ResourceExhausted: trying to send message larger than max (22 vs. 10), made at replies/unsent.go"
	errorsOf := func(path string) string { return strings.Join(f.errorsAtStops(f.clients[0], path, func() {}), ", ") }
	for path, want := range map[string]string{
		"/fallback": "", "/fallback?fail=1": "POST /fallback: 502: no origin", "/hijacked": "",
		"/retried": "POST /retried: 503", "/mapped": "POST /mapped: 503: no template, placed",
		"/fast/zipped": "GET /fast/zipped: 500: " + strings.Repeat("z", 200), "/fast/reset": "GET /fast/reset: 503",
		"/feed?call=Started": "/Feed/Started" + large, "/feed?call=Watch&call=Publish": "/Feed/Watch" + large,
	} {
		if got := regexp.MustCompile(`:\d+$`).ReplaceAllString(errorsOf(path), ""); got != want {
			f.t.Errorf("%s: the errors are %q, want %q", path, got, want)
		}
	}
	for _, client := range f.clients {
		const failed = "POST /web: Internal: no route"
		for query, want := range map[string]string{"status=13": failed, "status=13&form=-text": failed, "status=0": "", "status=0&form=-text": ""} {
			if got := strings.Join(f.errorsAtStops(client, "/web?"+query, func() {}), ", "); got != want {
				f.t.Errorf("gRPC-Web with %s: the errors are %q, want %q", query, got, want)
			}
		}
	}
	var fired error
	if got := errorsOf("/Cache/Get"); got != "" {
		fired = fmt.Errorf("a reply of 200 was the hit %q", got)
	}
	knownbug.Expect(f.t, "error-fires-for-buffered-connect-error", fired)
}

// A request that the program writes into a body gets no token.
func checkRequestInBody(f *repliesFleet) {
	for _, version := range []string{"1", "2"} {
		reply, err := f.clients[0].Do(rig.Must(http.NewRequestWithContext(f.t.Context(), http.MethodGet, f.address+"/batch?version="+version, nil)))
		rig.Check(f.t, err)
		if got := string(rig.Must(io.ReadAll(reply.Body))); got != "GET / HTTP/1.1\r\nHost: inner\r\nUser-Agent: Go-http-client/1.1\r\n\r\n" {
			f.t.Errorf("HTTP/%s: the body arrived as %q", version, got)
		}
		rig.Check(f.t, reply.Body.Close())
	}
}

// The server of HTTP/2 takes Expect out of the header.
func checkExpect(f *repliesFleet) {
	f.Admin.Do("break", "replies", "main.noted", "--header", "Expect=100-continue")
	for i, client := range f.clients {
		with, without := f.errorsAtStops(client, "/lines", func() {}, "Expect", "100-continue"), f.errorsAtStops(client, "/lines", func() {})
		if len(with) != 1 || len(without) != 0 {
			f.t.Errorf("HTTP/%d: %d stops with the header, and %d without", i+1, len(with), len(without))
		}
	}
}

// Ann's request opens a stream, and Bob's then sends on it. Only a handler that writes the body itself, or waits for the call, is proven.
func checkSharedUploads(f *repliesFleet) {
	ctx, leave := context.WithCancel(f.t.Context())
	defer leave()
	f.Admin.Do("break", "replies", "main.noted")
	callerAt := func(path, user string) (string, []api.Frame) {
		go f.post(ctx, f.clients[0], path+"&user="+user)
		f.Admin.Wait()
		got, frames := "", rig.Ask[api.Stack](f.Admin, "stack", "--locals").Frames
		for _, frame := range frames {
			if (frame.Function == "main.note" || frame.Function == "main.upload") && !frame.Unproven {
				got += strings.Trim(local(frame, "user"), `"`)
			}
		}
		f.Admin.Do("continue")
		return got, frames
	}
	want := func(path, user, proven string) {
		if got, frames := callerAt(path, user); got != proven {
			f.t.Errorf("%s: at the note of %s the proven caller is %q, want %q:%s", path, user, got, proven, describe(frames))
		}
	}
	for _, version := range []string{"1", "2"} {
		for way, opener := range map[string]string{"connect": "ann", "pipe": "ann", "pump": "", "channel": "", "sleeps": "", "yields": "", "spins": ""} {
			want("/note?way="+way+"&version="+version, "ann", opener)
			want("/note?way="+way+"&version="+version, "bob", "")
		}
		want("/upload?version="+version, "cat", "cat")
	}
}

// A reply waits for a capture to read its callers, however it is sent.
func checkEarlyReplies(f *repliesFleet) {
	breakpoint := rig.Ask[api.Breakpoint](f.Admin, "break", "replies", "main.early", "--capture")
	for i, path := range []string{"/front", "/front?upgrade=chat", "/front?upgrade=chat"} {
		f.post(f.t.Context(), f.clients[0], path)
		frames := rig.Ask[api.Stack](f.Admin, "stack", "--hit", f.hits(breakpoint, i+1)[i].ID).Frames
		if !hasFunction(frames, "main.front") && frames[len(frames)-1].Gap != api.GapTooLate {
			f.t.Errorf("%s: the capture has neither the caller nor a mark that it was late:%s", path, describe(frames))
		}
	}
}
