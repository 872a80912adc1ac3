package agent

import (
	"encoding/json"
	"path/filepath"
	"strings"
	"testing"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/hostapi"
)

func TestBacklogOfLongMessagesFitsInReports(t *testing.T) {
	db, err := store.Open(filepath.Join(t.TempDir(), "db"))
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	box, err := openOutbox(db)
	if err != nil {
		t.Fatal(err)
	}
	message := strings.Repeat("x", 100_000)
	backlog := make([]queuedHit, hostapi.MaxRequestBytes/len(message)+1)
	for i := range backlog {
		backlog[i].record.Hit = api.Hit{Kind: api.HitLog, Message: message}
	}
	if _, err := box.save(backlog); err != nil {
		t.Fatal(err)
	}
	reported := 0
	for report := (hostapi.ReportRequest{More: true}); report.More; reported += len(report.Hits) {
		if report, err = box.read(report.Through); err != nil {
			t.Fatal(err)
		}
		if body, _ := json.Marshal(report); len(body) > hostapi.MaxRequestBytes {
			t.Fatalf("the coordinator would refuse a report of %d bytes", len(body))
		}
	}
	if reported != len(backlog) {
		t.Errorf("%d of %d hits were reported", reported, len(backlog))
	}
}
