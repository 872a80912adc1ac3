package coordinator

import (
	"context"
	"crypto/subtle"
	"encoding/hex"
	"net/http"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/coordinator/segments"
	"lull.example/lull/internal/segment"
	"lull.example/lull/internal/segment/placement"
)

// segmentSecret is what readers and hosts fetch the coordinators' sealed segments with.
func (m *member) segmentSecret() string { return hex.EncodeToString(m.issuer.Key("segments")[:16]) }

func (m *member) guardSegments(r *http.Request) (context.Context, error) {
	if offered, _ := rpc.Credentials(r); subtle.ConstantTimeCompare([]byte(offered), []byte(m.segmentSecret())) != 1 {
		return nil, rpc.Errorf(rpc.Unauthenticated, "this call is only for the fleet's own daemons")
	}
	return r.Context(), nil
}

// sites lists the places that hold segments: the hosts on the roster, and the coordinators.
func (c *coordinator) sites() (sites []segments.Site) {
	for id, host := range c.orders.Get().Roster.ByID {
		site := segments.Site{Place: placement.Place{Name: segments.HostPlace(host.Name)}}
		if link := c.hosts.Link(id); link != nil && link.Ctx.Err() == nil {
			site.Session, site.Client, site.Contact = link.Segments.Secret, link.Client, link.Segments
		}
		sites = append(sites, site)
	}
	add := func(address string, role placement.Role, client *rpc.Client) {
		sites = append(sites, segments.Site{
			Place:  placement.Place{Name: "coordinator " + address, Role: role, Session: address}, // its inventory's serial shows a restart
			Client: client, Contact: segment.Contact{Address: address, Fingerprint: c.member.issuer.Identity.Fingerprint, Secret: c.member.segmentSecret()},
		})
	}
	for _, peer := range c.member.Peers() {
		add(peer.Address(), placement.Follower, peer)
	}
	add(c.address, placement.Leader, c.member.toSelf)
	return sites
}

func (c *coordinator) secure(ctx context.Context, receipts []segment.Receipt) (api.None, error) {
	link, err := c.reach.Calling(ctx)
	if err != nil {
		return api.None{}, err
	}
	c.segments.Add(link.Name, receipts...)
	return api.None{}, c.segments.Await(ctx, receipts...)
}

func (c *coordinator) handOverSegments(ctx context.Context, _ api.None) (api.None, error) {
	link, err := c.reach.Calling(ctx)
	if err != nil {
		return api.None{}, err
	}
	return api.None{}, c.segments.HandOver(ctx, link.Name)
}
