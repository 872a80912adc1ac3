package sharing

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
	"lull.example/lull/internal/hitlog"
	"lull.example/lull/internal/home"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/ticket"
)

// sealBackup gives a host a backup as the fourth release did.
func sealBackup(t *testing.T, issuer *ticket.Issuer, host *fleettest.Host, kind, key string, parts ...[]byte) {
	sum := sha256.Sum256([]byte(key))
	name := fmt.Sprintf("%x-%s-%x", issuer.Identity.Fingerprint[:8], kind, sum[:16])
	seal := rig.Must(cipher.NewGCMWithRandomNonce(rig.Must(aes.NewCipher(issuer.Key("backups")))))
	var sealed []byte
	for plain, size := slices.Concat(parts...), hostapi.BackupPartBytes-seal.Overhead(); len(sealed)%hostapi.BackupPartBytes == 0; {
		part := plain[:min(size, len(plain))]
		sealed, plain = seal.Seal(sealed, nil, part, fmt.Appendf(nil, "%s %d", name, len(sealed))), plain[len(part):]
	}
	folder := home.Home(host.Home).AgentBackups()
	rig.Check(t, os.MkdirAll(folder, 0o700))
	rig.Check(t, os.WriteFile(filepath.Join(folder, name), sealed, 0o600))
}

func lineOf(value any) []byte { return append(rig.Must(json.Marshal(value)), '\n') }

func backupsOn(host *fleettest.Host) []string {
	return rig.Must(filepath.Glob(filepath.Join(home.Home(host.Home).AgentBackups(), "*")))
}

func TestWhatOnlyHostsBackupsHaveIsImported(t *testing.T) {
	c := startCounters(t)
	holder, aware, h := c.Hosts[0], c.Hosts[1], home.Home(c.Coordinator.Home)
	kept := c.takeSnapshot("kept")
	keptFile := c.keepAsFile(kept)
	c.keepAsFile(c.takeSnapshot("discarded"))
	c.Coordinator.Crash()
	for _, host := range c.Hosts {
		rig.Check(t, host.LoseMemory())
		rig.Check(t, os.RemoveAll(home.Home(host.Home).AgentBuilds()))
	}
	issuer := rig.Must(ticket.OpenIssuer(h.Identity()))
	for _, file := range snapshotsOn(c.Coordinator) {
		name, data := filepath.Base(file), rig.Must(os.ReadFile(file))
		sealBackup(t, issuer, holder, "snapshot", name, lineOf(map[string]any{"name": name, "finished": time.Now(), "size": len(data)}), data)
		if file != keptFile {
			sealBackup(t, issuer, aware, "notes", "notes", lineOf(map[string]any{"removed": map[string]time.Time{name: time.Now()}}))
		}
	}
	for _, file := range rig.Must(filepath.Glob(filepath.Join(h.Builds(), "*"))) {
		id, _, _ := strings.Cut(filepath.Base(file), ".")
		sealBackup(t, issuer, holder, "build", id, []byte(id+"\n"), rig.Must(os.ReadFile(file)))
	}
	departed := hitlog.Item{Number: 1, Record: hitlog.Record{Hit: api.Hit{ID: "departed-1", Breakpoint: 1, Kind: api.HitLog, Owner: "admin"}}}
	message := hitlog.Message{Parts: []hitlog.Part{{Run: 7, Through: 1, Items: []hitlog.Item{departed}}}}
	sealBackup(t, issuer, holder, "hits", "hits", lineOf(map[string]any{"host": "departed", "message": message}))
	foreign := filepath.Join(home.Home(holder.Home).AgentBackups(), "0123-snapshot-4567")
	rig.Check(t, os.WriteFile(foreign, nil, 0o600))
	rig.Check(t, os.RemoveAll(h.Snapshots()))
	rig.Check(t, os.RemoveAll(h.Builds()))

	rig.Check(t, c.Coordinator.Restart())
	rig.Check(t, holder.Restart())
	c.awaitHost(holder.Name)
	c.Admin.Refused(aware.Name, "snapshots")
	rig.Check(t, aware.Restart())
	check := func() {
		t.Helper()
		if got := c.snapshots(); len(got) != 1 || got[0].Hit.ID != kept {
			t.Fatalf("the snapshots are %+v", got)
		}
		c.awaitPrint(kept, "kept")
		if hits := wholeList[api.HitList](c, "hits").Hits; len(hits) != 3 {
			t.Errorf("the hits are %+v", hits)
		}
	}
	check()
	rig.Until(t, "only the discarded snapshot's backup has gone", func() bool { return len(backupsOn(holder)) == 4 })

	rig.Check(t, c.AddCoordinators(t.Context(), 2))
	c.Admin.Client = c.Client
	rig.Until(t, "only another key's backup is left", func() bool { return slices.Equal(backupsOn(holder), []string{foreign}) })
	c.loseLeader()
	check()
	c.Admin.Do("forget", "earlier-key")
	if left := backupsOn(holder); len(left) > 0 {
		t.Errorf("the host has %q", left)
	}
	c.Admin.Refused("no host has", "forget", "earlier-key")
}
