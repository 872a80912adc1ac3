package ticket

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/must"
)

var ada = Claim{User: api.User{Name: "ada", Role: api.RoleLook}, Serial: 2}

func open(t testing.TB, dir string) *Issuer {
	t.Helper()
	issuer, err := OpenIssuer(filepath.Join(dir, "key"))
	if err != nil {
		t.Fatal(err)
	}
	return issuer
}

func TestGroupsCannotBeTakenOutOfATicket(t *testing.T) {
	issuer, err := OpenIssuer(filepath.Join(t.TempDir(), "key"))
	if err != nil {
		t.Fatal(err)
	}
	claim := ada
	claim.Groups = "cart,shop:eu"
	issued := issuer.Issue("here:1", claim)
	if got, ok := issuer.Verify(issued.String()); !ok || got != claim || issued.Groups() != claim.Groups {
		t.Errorf("the ticket proves %+v, %v, and claims %q", got, ok, issued.Groups())
	}
	for _, groups := range []string{"", ":", ":cart", ":cart,shop:eu,vault"} {
		if got, ok := issuer.Verify(strings.TrimSuffix(issued.Secret, ":cart,shop:eu") + groups); ok {
			t.Errorf("with the groups %q, the ticket proves %+v", groups, got)
		}
	}
	// An earlier release takes all that follows the serial for a name.
	if earlier := issuer.secret(Claim{User: api.User{Name: "ada:cart,shop:eu", Role: claim.Role}, Serial: claim.Serial}); earlier == issued.Secret {
		t.Error("an earlier release would admit the ticket to every group")
	}
}

func TestTicketOutlivesItsIssuer(t *testing.T) {
	dir := t.TempDir()
	parsed, err := Parse(" " + open(t, dir).Issue("host:1", ada).String() + "\r\n")
	if err != nil {
		t.Fatal(err)
	}
	reopened := open(t, dir)
	if claim, ok := reopened.Verify(parsed.Secret); !ok || claim != ada {
		t.Errorf("Verify = %v, %v, want %v", claim, ok, ada)
	}
	if parsed.Address != "host:1" || parsed.Coordinator != reopened.Identity.Fingerprint {
		t.Errorf("the ticket names %s %x", parsed.Address, parsed.Coordinator)
	}
}

func TestEditedSecretsAreRefused(t *testing.T) {
	issuer := open(t, t.TempDir())
	secret := issuer.Issue("host:1", ada).Secret
	for _, edited := range []string{
		"",
		secret[1:],
		strings.Replace(secret, ":look:", ":admin:", 1),
		strings.Replace(secret, ":2:", ":3:", 1),
		strings.Replace(secret, ":2:", ":02:", 1),
		secret + "m",
		open(t, t.TempDir()).Issue("host:1", ada).Secret,
	} {
		if claim, ok := issuer.Verify(edited); ok {
			t.Errorf("%q was accepted as %v", edited, claim)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add(open(f, f.TempDir()).Issue("host:1", ada).String())
	f.Add(prefix)
	f.Fuzz(func(t *testing.T, text string) {
		parsed, err := Parse(text)
		if err != nil {
			return
		}
		if again, err := Parse(parsed.String()); err != nil || again != parsed {
			t.Errorf("%v reads back as %v, %v", parsed, again, err)
		}
	})
}

func TestRevocationsAreStoredWithTheKey(t *testing.T) {
	dir, linked := t.TempDir(), t.TempDir()
	secret := open(t, dir).Issue("host:1", ada).Secret
	if err := os.Symlink(filepath.Join(dir, "key"), filepath.Join(linked, "key")); err != nil {
		t.Skip(err)
	}
	want := map[string]int{"ada": 2}
	if err := open(t, linked).StoreRevocations(want); err != nil {
		t.Fatal(err)
	}
	reopened := open(t, dir)
	if _, ok := reopened.Verify(secret); !ok || !maps.Equal(reopened.Revocations(), want) {
		t.Errorf("the key is the same: %v; revocations are %v, want %v", ok, reopened.Revocations(), want)
	}
}

func TestADamagedKeyFileIsNamedOrHarmless(t *testing.T) {
	dir := t.TempDir()
	path, sound, want := filepath.Join(dir, "key"), open(t, dir), map[string]int{"ada": 2}
	must.Succeed(t, sound.StoreRevocations(want))
	secret, file := sound.Issue("host:1", ada).Secret, must.Get(os.ReadFile(path))
	for i := range file {
		flipped := slices.Clone(file)
		flipped[i] ^= 1 << (i % 5)
		for _, damaged := range [][]byte{flipped, file[:i]} {
			must.Succeed(t, os.WriteFile(path, damaged, 0o600))
			issuer, err := OpenIssuer(path)
			if err != nil && strings.Contains(err.Error(), path+" is damaged") {
				continue
			}
			isBackup := strings.HasSuffix(strings.TrimSpace(string(damaged)), "KEY-----") // from before any revocation
			if _, ok := issuer.Verify(secret); !ok || !isBackup && !maps.Equal(issuer.Revocations(), want) {
				t.Fatalf("this file was accepted:\n%s", damaged)
			}
		}
	}
}
