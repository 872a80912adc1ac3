// Package ticket makes and checks the one-line credentials that let a host or a
// user into a fleet.
package ticket

import (
	"bytes"
	"encoding/base64"
	"errors"
	"strings"

	"lull.example/lull/internal/base/rpc"
)

const prefix = "lull1_"

// A Ticket says where a coordinator is, how to recognise it, and who calls.
type Ticket struct {
	Address     string
	Coordinator rpc.Fingerprint
	Secret      string
}

// String returns the ticket as one word.
func (t Ticket) String() string {
	data := append(t.Coordinator[:], t.Address+" "+t.Secret...)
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
	t.Address, t.Secret = address, secret
	return t, nil
}

// Client returns a client for the ticket's coordinator.
func (t Ticket) Client() *rpc.Client { return rpc.NewClient(t.Address, t.Coordinator, t.Secret) }
