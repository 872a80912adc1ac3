package ticket

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"strconv"
	"strings"
	"sync"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
)

// An Issuer is a coordinator's identity. Every secret derives from its one key,
// so tickets outlive the loss of the coordinator's database.
type Issuer struct {
	Identity rpc.Identity
	root     []byte

	path        string
	mu          sync.Mutex     // held while the file is written
	revocations map[string]int // as in the file
}

// A Claim is what a ticket's secret proves.
type Claim struct {
	api.User
	// Serial counts the user's revocations before the ticket was made.
	Serial int
}

// Key derives a 32-byte key for one purpose.
func (i *Issuer) Key(purpose string) []byte {
	mac := hmac.New(sha256.New, i.root)
	mac.Write([]byte(purpose))
	return mac.Sum(nil)
}

// Issue makes a ticket for the coordinator at address.
func (i *Issuer) Issue(address string, claim Claim) Ticket {
	return Ticket{Address: address, Coordinator: i.Identity.Fingerprint, Secret: i.secret(claim)}
}

func (i *Issuer) secret(claim Claim) string {
	text := fmt.Sprintf("%s:%d:%s", claim.Role, claim.Serial, claim.Name)
	purpose := "ticket "
	if claim.Groups != "" { // a release that knows no groups must refuse it, and not take them for a part of the name
		purpose, text = "groups ticket ", text+":"+string(claim.Groups)
	}
	return base64.RawURLEncoding.EncodeToString(i.Key(purpose + text)[:24]) + ":" + text
}

// Verify returns the claim of a secret that this issuer made. Other programs,
// which cannot take the secret out of a ticket, may offer the whole one.
func (i *Issuer) Verify(secret string) (Claim, bool) {
	if whole, err := Parse(secret); err == nil {
		secret = whole.Secret
	}
	parts := strings.SplitN(secret, ":", 4)
	if len(parts) != 4 {
		return Claim{}, false
	}
	serial, err := strconv.Atoi(parts[2])
	name, groups, _ := strings.Cut(parts[3], ":")
	claim := Claim{User: api.User{Name: name, Role: api.Role(parts[1]), Groups: api.Groups(groups)}, Serial: serial}
	if err != nil || !hmac.Equal([]byte(secret), []byte(i.secret(claim))) {
		return Claim{}, false
	}
	return claim, true
}
