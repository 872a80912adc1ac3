package proc

import "net/netip"

// Ends are a socket's own address and its peer's.
type Ends struct {
	Local  netip.AddrPort `json:"local,omitzero"`
	Remote netip.AddrPort `json:"remote"`
}
