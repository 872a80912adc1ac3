package kube

import (
	"crypto/ecdh"
	"crypto/hpke"

	"lull.example/lull/internal/api"
)

// The cluster-wide resource by which a user asks for a ticket.
const (
	APIGroup       = "lull.example"
	APIVersion     = "v1"
	TicketResource = "tickets"
)

// Roles has the highest first.
var Roles = []api.Role{api.RoleAdmin, api.RoleDebug, api.RoleSnapshot, api.RoleLook}

// A TicketSpec is a user's request. The chart's admission policy refuses one whose User and Groups are not those
// that the API server authenticated, so the controller may believe whatever it reads from the API server.
type TicketSpec struct {
	User      string   `json:"user"`
	Groups    []string `json:"groups"`
	PublicKey []byte   `json:"publicKey"`
	// Role is the most that the ticket may have. The policy checks it with the maker's whole credential, whose scopes the controller never sees.
	Role api.Role `json:"role,omitempty"`
}

// A TicketStatus is the controller's answer: a Refusal, or the rest.
type TicketStatus struct {
	Refusal string   `json:"refusal,omitempty"`
	Role    api.Role `json:"role,omitempty"`
	// Groups are the ticket's, and Namespaces those in which its user had to be allowed to exec. A ticket for the whole fleet has neither.
	Groups     api.Groups `json:"groups,omitempty"`
	Namespaces []string   `json:"namespaces,omitempty"`
	// Sealed is the ticket. Other users may read the resource, and only its maker has the key.
	Sealed []byte `json:"sealed,omitempty"`
}

var ticketKEM = hpke.DHKEM(ecdh.X25519())

// NewTicketKey returns a key for one request.
func NewTicketKey() (hpke.PrivateKey, error) { return ticketKEM.GenerateKey() }

// SealTicket encrypts a ticket for the maker of a request.
func SealTicket(publicKey []byte, ticket string) ([]byte, error) {
	key, err := ticketKEM.NewPublicKey(publicKey)
	if err != nil {
		return nil, err
	}
	return hpke.Seal(key, hpke.HKDFSHA256(), hpke.AES256GCM(), nil, []byte(ticket))
}

// OpenTicket undoes SealTicket.
func OpenTicket(key hpke.PrivateKey, sealed []byte) (string, error) {
	ticket, err := hpke.Open(key, hpke.HKDFSHA256(), hpke.AES256GCM(), nil, sealed)
	return string(ticket), err
}
