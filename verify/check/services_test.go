package check

import (
	"slices"
	"strings"
	"testing"
	"time"

	"lull.example/lull/verify/record"
)

func TestRetransmissionsAreToldAndExcuseNothing(t *testing.T) {
	at := func(ms time.Duration) record.Time { return record.Time(time.Hour + ms*time.Millisecond) }
	period := func(host string, end time.Duration, retransmits int64) record.Event {
		return record.Event{At: at(end), Host: host, Clock: &record.Clock{Since: at(end - 100), Retransmits: retransmits}}
	}
	report, err := Check([]record.Event{
		period("a", -500, 1000), // before the run
		{At: at(0), Milestone: record.Begin},
		period("a", 1000, 100),
		period("a", 2200, 3),
		{At: at(2500), Op: &record.Op{Sent: at(2000), Ticket: 1, Error: "too late"}},
		period("b", 2550, 4),
		period("b", 4000, 200),
		{At: at(5000), Milestone: record.End},
	}, Options{Control: true})
	if err != nil {
		t.Fatal(err)
	}
	aborts := report.Results[slices.IndexFunc(report.Results, func(r Result) bool { return r.Name == "aborts" })]
	want := []string{"2.500s: too late; the hosts retransmitted 7 TCP segments around it"}
	if !slices.Equal(aborts.Violations, want) {
		t.Errorf("the violations are %q, want %q", aborts.Violations, want)
	}
	if !strings.Contains(aborts.Summary, "307 TCP segments") {
		t.Errorf("the summary is %q, want 307 segments in it", aborts.Summary)
	}
}
