package ticket

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"encoding/base64"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strconv"
	"strings"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/rpc"
	"lull.example/lull/internal/statefile"
)

// An Issuer is a coordinator's identity. Every secret derives from its one key,
// so tickets outlive the loss of the coordinator's database.
type Issuer struct {
	Identity rpc.Identity
	root     []byte
}

// A Claim is what a ticket's secret proves.
type Claim struct {
	api.User
	// Serial counts the user's revocations before the ticket was made.
	Serial int
}

// OpenIssuer reads the key at path, and creates it if there is none.
func OpenIssuer(path string) (*Issuer, error) {
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		data, err = createKey(path)
	}
	if err != nil {
		return nil, err
	}
	block, _ := pem.Decode(data)
	if block == nil {
		return nil, fmt.Errorf("%s holds no key; restore it, or remove it and invite everyone again", path)
	}
	key, err := x509.ParseECPrivateKey(block.Bytes)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	identity, err := rpc.NewIdentity(key)
	return &Issuer{Identity: identity, root: block.Bytes}, err
}

func createKey(path string) ([]byte, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	der, err := x509.MarshalECPrivateKey(key)
	if err != nil {
		return nil, err
	}
	data := pem.EncodeToMemory(&pem.Block{Type: "EC PRIVATE KEY", Bytes: der})
	return data, statefile.Write(path, data)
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
	return base64.RawURLEncoding.EncodeToString(i.Key("ticket " + text)[:24]) + ":" + text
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
	claim := Claim{User: api.User{Name: parts[3], Role: api.Role(parts[1])}, Serial: serial}
	if err != nil || !hmac.Equal([]byte(secret), []byte(i.secret(claim))) {
		return Claim{}, false
	}
	return claim, true
}
