// Package ticket makes and checks the one-line credentials that let a host or a
// user into a fleet.
package ticket

import (
	"bytes"
	"encoding/base64"
	"errors"
	"slices"
	"strings"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
)

const prefix = "lull1_"

// A Ticket says where a coordinator is, how to recognise it, and who calls.
type Ticket struct {
	Address string
	// Others has the addresses of the fleet's other coordinators, with commas between them.
	Others      string
	Coordinator rpc.Fingerprint
	Secret      string
}

// String returns the ticket as one word.
func (t Ticket) String() string {
	data := append(t.Coordinator[:], strings.Join(t.Addresses(), ",")+" "+t.Secret...)
	return prefix + base64.RawURLEncoding.EncodeToString(data)
}

var errMalformed = errors.New("that is not a whole lull ticket; copy the full line that `lull invite` prints (it starts with " + prefix + ")")

// Parse reads a ticket that String wrote.
func Parse(text string) (Ticket, error) {
	encoded, ok := strings.CutPrefix(strings.TrimSpace(text), prefix)
	data, err := base64.RawURLEncoding.Strict().DecodeString(encoded)
	var t Ticket
	if !ok || err != nil || len(data) < len(t.Coordinator) {
		return Ticket{}, errMalformed
	}
	rest := data[copy(t.Coordinator[:], data):]
	address, secret, _ := strings.Cut(string(rest), " ")
	unprintable := func(r rune) bool { return r < ' ' || r > '~' }
	if address == "" || secret == "" || bytes.ContainsFunc(rest, unprintable) {
		return Ticket{}, errMalformed
	}
	t.Address, t.Others, _ = strings.Cut(address, ",")
	t.Secret = secret
	if slices.Contains(t.Addresses(), "") || strings.HasSuffix(address, ",") {
		return Ticket{}, errMalformed
	}
	return t, nil
}

// Addresses returns those of all the coordinators that the ticket names.
func (t Ticket) Addresses() []string {
	if t.Others == "" {
		return []string{t.Address}
	}
	return append([]string{t.Address}, strings.Split(t.Others, ",")...)
}

// Role returns the role that the ticket claims, which only its coordinator can check.
func (t Ticket) Role() api.Role {
	_, claim, _ := strings.Cut(t.Secret, ":")
	role, _, _ := strings.Cut(claim, ":")
	return api.Role(role)
}

// Groups returns the groups that the ticket claims, which only its coordinator can check.
func (t Ticket) Groups() api.Groups {
	const before = 4 // the proof, the role, the serial and the name
	if parts := strings.SplitN(t.Secret, ":", before+1); len(parts) > before {
		return api.Groups(parts[before])
	}
	return ""
}

// Client returns a client for the coordinator that leads the ticket's fleet.
func (t Ticket) Client() *rpc.Client {
	return rpc.NewGroupClient(t.Addresses(), nil, t.Coordinator, t.Secret, nil)
}
