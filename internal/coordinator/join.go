package coordinator

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"slices"
	"strings"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/endpoint"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/base/statefile"
	"lull.example/lull/internal/ticket"
)

// getKey gives a coordinator with an empty home the file of the fleet's key.
var getKey = rpc.NewMethod[api.None, []byte]("members/key")

// A member with no key cannot take the others' calls, and its ticket may name none of them: the founder's names only itself.
// So they hail a member that does not answer, with a datagram that has this prefix and their own address.
// Anyone can send one, but the ticket's secret goes only to a server that has the fleet's key.
const hailPrefix = "lull coordinator at "

const (
	hailWait   = 200 * time.Millisecond
	keyTimeout = 2 * time.Second
)

// joinTicket returns nil if the configuration has none.
func joinTicket(config Config) (*ticket.Ticket, error) {
	if config.Join == "" {
		return nil, nil
	}
	join, err := ticket.Parse(config.Join)
	switch {
	case err != nil:
		return nil, err
	case join.Role() != api.RoleCoordinator:
		return nil, errors.New("that is a host's or a user's ticket; a coordinator needs one from `lull invite --coordinator`")
	case strings.HasSuffix(config.Listen, ":0"):
		return nil, errors.New("the other coordinators know this one by its address, so --join needs --listen with a fixed port")
	}
	return &join, nil
}

func (m *member) hail(address string) {
	go func() { // the name server may be slow
		to, err := endpoint.Resolve(address)
		if err == nil {
			_, _ = m.port.Datagrams.WriteToUDPAddrPort([]byte(hailPrefix+m.address), to) // another follows
		}
	}()
}

// awaitHail returns the address in one, or nothing after a moment.
func awaitHail(port endpoint.Endpoint) []string {
	conn, buffer := port.Datagrams, make([]byte, 512)
	_ = conn.SetReadDeadline(time.Now().Add(hailWait)) // if that fails, so does the read
	defer func() { _ = conn.SetReadDeadline(time.Time{}) }()
	for {
		n, err := conn.Read(buffer)
		if err != nil {
			return nil
		}
		if address, isHail := strings.CutPrefix(string(buffer[:n]), hailPrefix); isHail {
			return []string{address}
		}
	}
}

// obtainKey waits until the home has the fleet's key. It returns addresses at which to ask for the other members.
func (m *member) obtainKey(ctx context.Context, join ticket.Ticket) (seeds []string, err error) {
	h := m.config.Home
	seeds = slices.Concat(join.Addresses(), h.Coordinators(join.Coordinator))
	_, err = os.Stat(h.Identity())
	if err == nil {
		return seeds, nil
	}
	err = errors.New("the ticket names no other coordinator")
	for tries, hailed := 0, []string(nil); ctx.Err() == nil; tries, hailed = tries+1, awaitHail(m.port) {
		for _, address := range slices.Concat(hailed, seeds) {
			if address == m.address {
				continue
			}
			var key []byte
			key, err = fetchKey(ctx, address, join)
			if err == nil {
				return append(seeds, address), statefile.Write(h.Identity(), key)
			}
			if rpc.CodeOf(err) == rpc.Denied {
				return nil, err
			}
		}
		if tries == 1 {
			slog.Warn("waiting for another coordinator to give this one the fleet's key; if these are gone, use a new ticket from `lull invite --coordinator`",
				"addresses", seeds, "error", err)
		}
	}
	return nil, ctx.Err()
}

func fetchKey(ctx context.Context, address string, join ticket.Ticket) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, keyTimeout)
	defer cancel()
	client := rpc.NewClient(address, join.Coordinator, join.Secret)
	defer client.Close()
	return getKey.Call(ctx, client, api.None{})
}
