package replica

import "github.com/hashicorp/raft"

// HandOver gives the lead to the member at an address.
func (t *Term) HandOver(address string) error {
	if t.raft == nil {
		return errNotLeading
	}
	return t.change(func() raft.Future {
		return t.raft.LeadershipTransferToServer(raft.ServerID(address), raft.ServerAddress(address))
	})
}
