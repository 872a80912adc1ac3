//go:build linux

package links

import (
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
)

// A tiesFleet has the one service of testdata/links/ties.
type tiesFleet struct {
	rig.Fleet
	t      *testing.T
	url    string
	client *http.Client
}

func TestTies(t *testing.T) {
	program := rig.Program(rig.Lull(), source+"/ties")
	f := &tiesFleet{Fleet: rig.Start(t, fleettest.Config{Hosts: 1})}
	file := filepath.Join(f.Dir, "address")
	rig.Must(f.Hosts[0].Launch("ties", "ties", program, file))
	rig.Until(t, "it listens", func() bool {
		url, _ := os.ReadFile(file)
		f.url = string(url)
		return f.url != ""
	})
	for name, check := range map[string]func(*tiesFleet){
		"ended-jobs": checkEndedJobs, "waiter": checkWaiter, "reused": checkReusedGoroutine, "others-job": checkOthersJob,
		"reach": checkReach, "stack": checkClearedStack, "failures": checkFailures, "older-request": checkOlderRequest,
		"streamed": checkStreamedBody, "turn": checkStepPastTurn, "replaced": checkReplacedStatus, "captured-job": checkCaptureOfOthersJob,
		"replaced-indirectly": checkIndirectlyReplacedStatus, "kept-context": checkKeptContext,
	} {
		t.Run(name, func(t *testing.T) {
			f.t, f.Admin.T, f.client = t, t, &http.Client{Transport: new(http.Transport), Timeout: rig.Patience}
			defer f.client.CloseIdleConnections()
			defer f.Admin.Finish()
			check(f)
		})
	}
}

// post starts a request. The function that it returns waits for the answer.
func (f *tiesFleet) post(path string, headers ...string) (answer func() string) {
	request := rig.Must(http.NewRequestWithContext(f.t.Context(), http.MethodPost, f.url+path, nil))
	for pair := range slices.Chunk(headers, 2) {
		request.Header.Set(pair[0], pair[1])
	}
	if request.Header.Get("Transfer-Encoding") != "" {
		request.Body = io.NopCloser(strings.NewReader("box"))
	}
	var body []byte
	result := make(chan error, 1)
	go func(client *http.Client) {
		response, err := client.Do(request)
		if err == nil {
			body, err = io.ReadAll(response.Body)
			response.Body.Close()
		}
		result <- err
	}(f.client)
	return func() string {
		rig.Check(f.t, <-result)
		return string(body)
	}
}

func (f *tiesFleet) stopOn(path string, headers ...string) api.Stack {
	answer := f.post(path, headers...)
	f.Admin.Wait()
	stack := rig.Ask[api.Stack](f.Admin, "stack")
	f.Admin.Do("continue")
	answer()
	return stack
}

func checkEndedJobs(f *tiesFleet) {
	f.Admin.Do("break", "ties", "main.leaf")
	for _, path := range []string{"/in-turn", "/counted", "/switched-off", "/looked-up"} {
		if frames := f.stopOn(path).Frames; !slices.Equal(headings(frames), []string{"untraced"}) {
			f.t.Errorf("%s: work after a job has its sender:%s", path, describe(frames))
		}
	}
}

// Both requests come on one connection, so one goroutine serves them.
func checkWaiter(f *tiesFleet) {
	f.Admin.Do("break", "ties", "main.leaf")
	f.post("/propose")()
	if frames := f.stopOn("/flush").Frames; headings(frames)[0] != "sent earlier by ties" {
		f.t.Errorf("a later request is shown as the proposer:%s", describe(frames))
	}
}

func checkReusedGoroutine(f *tiesFleet) {
	f.Admin.Do("break", "ties", "main.leaf")
	frames := f.stopOn("/reused").Frames
	if slices.ContainsFunc(frames, func(frame api.Frame) bool { return frame.Hop > 0 && frame.Gap == "" && !frame.Unproven }) {
		f.t.Errorf("a goroutine that only inherited a message has its sender as proven:%s", describe(frames))
	}
}

// The request whose context a consumer has kept ends before the message comes, since both requests use one connection.
func checkKeptContext(f *tiesFleet) {
	f.Admin.Do("break", "ties", "main.withContext", "--mine")
	f.post("/keep-context", "Lull-Tag", "admin")()
	answer := f.post("/kept-context")
	f.Admin.Wait()
	if name := f.Admin.Print("name"); name != `"afterwards"` {
		f.t.Fatalf("it stopped for the pass %s, which is for an untagged message", name)
	}
	f.Admin.Do("continue")
	answer()
	rig.Until(f.t, "the turn's pass and its child's are undecided", func() bool {
		return rig.Ask[api.BreakpointList](f.Admin, "breakpoints").Breakpoints[0].Undecided == 2
	})
}

func checkOthersJob(f *tiesFleet) {
	f.Admin.Do("break", "ties", "main.write", "--mine")
	joined, led := f.post("/join"), f.post("/lead", "Lull-Tag", "admin")
	f.Admin.Wait()
	if name := f.Admin.Print("c.name"); name != `"own"` {
		f.t.Fatalf("it stopped in the job %s", name)
	}
	f.Admin.Do("continue")
	joined()
	led()
}

func checkReach(f *tiesFleet) {
	for _, test := range [][]string{
		{"--mine", "/in-head", "Lull-Tag", "admin"},
		{"--mine", "/fast/", "Lull-Tag", "admin"},
		{"--mine", "/baggage", "Lull-Tag", "admin", "Baggage", "lull-tag=another"},
		{"--query=customer=cedar", "/generator"},
		{"--header=Transfer-Encoding=chunked", "/leaf", "Transfer-Encoding", "chunked"},
	} {
		f.t.Run(test[1][1:], func(t *testing.T) {
			own := *f
			own.t, f.Admin.T = t, t
			own.Admin = f.Admin
			defer own.Admin.Finish()
			own.Admin.Do("break", "ties", "main.leaf", test[0])
			if frames := own.stopOn(test[1], test[2:]...).Frames; frames[0].Function != "main.leaf" {
				t.Errorf("it stopped in:%s", describe(frames))
			}
		})
	}
	f.Admin.T = f.t
}

func checkClearedStack(f *tiesFleet) {
	f.post("/stack")()
	if f.post("/stack", "Lull-Tag", "admin")() != "false" {
		f.t.Error("a tagged request's stack has what an earlier request left")
	}
}

func checkFailures(f *tiesFleet) {
	f.Admin.Do("break", "ties", "error")
	const made = "500: table orders not found, made at ties/jobs.go:"
	for path, want := range map[string]string{"/fail": made, "/fail-apart": made, "/fast/late": "504: too slow"} {
		answer := f.post(path)
		f.Admin.Wait()
		if got := f.Admin.Print("summary"); !strings.Contains(got, want) {
			f.t.Errorf("%s has %s, want %q", path, got, want)
		}
		f.Admin.Do("continue")
		answer()
	}
}

func checkOlderRequest(f *tiesFleet) {
	failed := f.post("/fail-later")
	f.post("/step")()
	f.Admin.Do("break", "ties", "error")
	stepped := f.post("/step")
	f.Admin.Wait()
	if got := f.Admin.Print("request == nil"); got != "false" {
		f.t.Errorf("request == nil is %s", got)
	}
	f.Admin.Do("continue")
	stepped()
	failed()
}

func checkStreamedBody(f *tiesFleet) {
	f.Admin.Do("break", "ties", "main.leaf")
	if frames := f.stopOn("/streamed").Frames; !strings.HasSuffix(headings(frames)[0], "ties") {
		f.t.Errorf("the reader of a body is not its caller:%s", describe(frames))
	}
}

func checkStepPastTurn(f *tiesFleet) {
	f.Admin.Do("break", "ties", "main.leaf", "--mine", "--times", "1")
	answer := f.post("/turn", "Lull-Tag", "admin")
	f.Admin.Wait()
	for hasLeft := false; !hasLeft; {
		note := rig.Ask[api.FleetState](f.Admin, "next").Hit.Note
		frames := rig.Ask[api.Stack](f.Admin, "stack").Frames
		if hasLeft = headings(frames)[0] == "untraced"; hasLeft != strings.Contains(note, "no longer works on") {
			f.t.Fatalf("the step has the note %q in:%s", note, describe(frames))
		}
	}
	f.Admin.Do("continue")
	answer()
}

func TestANameWithAnothersTagIsRefused(t *testing.T) {
	f := rig.Start(t, fleettest.Config{Hosts: 1})
	for range 2 {
		f.Admin.Do("invite", "--user", "rosa.n.diaz")
	}
	f.Admin.Refused("same hash", "invite", "--user", "joao.q.wang")
}
