package replica

import (
	"context"
	"sync"
	"time"

	"github.com/hashicorp/raft"

	"lull.example/lull/internal/base/notify"
)

// leaseLimit is how long a leader goes on while no majority answers it. A large write or a garbage collection on busy cores can hold
// a whole process up for an electionTimeout, and giving up the lead for that would help nobody. No answer rests on the lease: see Verify.
const leaseLimit = stallLimit

// A leaseSetter gives Raft a lease that is longer than its followers' time-out. NewRaft refuses such a configuration, for the sake of
// programs that read under the lease. But it reads its stable store between checking the configuration and copying it.
//
// Raft uses the lease only to decide when a leader that hears nobody steps down. Commits and Verify need a majority whatever it is.
// TestNoAnswerRestsOnTheLease shows that with an endless lease, and fails if a later version of Raft does not take the lease up.
type leaseSetter struct {
	raft.StableStore
	config *raft.Config
	lease  time.Duration
	once   sync.Once
}

func (s *leaseSetter) GetUint64(key []byte) (uint64, error) {
	s.once.Do(func() { s.config.LeaderLeaseTimeout = s.lease })
	return s.StableStore.GetUint64(key)
}

// Verify fails unless a majority still follows this leader. After it, the state has all that was confirmed before it.
// Raft's VerifyLeader would also count the reply to a call from before the check, which may be older than another's election.
func (t *Term) Verify() error {
	if t.raft == nil {
		return nil
	}
	ctx, cancel := context.WithCancel(t.Ctx)
	defer cancel()
	voting := voters(t.member.configuration())
	followers := make(chan string, len(voting))
	for _, address := range voting {
		go func() {
			for ; ctx.Err() == nil; notify.Sleep(ctx, pollPeriod) {
				if address == t.member.config.Address || t.isFollowedBy(ctx, address) {
					followers <- address
					return
				}
			}
		}()
	}
	for range len(voting)/2 + 1 {
		select {
		case <-followers:
		case <-ctx.Done():
			return ErrDeposed
		}
	}
	if !t.raft.leadsIn(t.number) || t.member.isSilent() {
		return ErrDeposed
	}
	return nil
}

// isFollowedBy sends a member one heartbeat.
func (t *Term) isFollowedBy(ctx context.Context, address string) bool {
	self := []byte(t.member.config.Address)
	header := raft.RPCHeader{ProtocolVersion: raft.ProtocolVersionMax, ID: self, Addr: self}
	reply, err := appendEntries.Call(ctx, t.member.client(address), &raft.AppendEntriesRequest{RPCHeader: header, Term: t.number})
	return err == nil && reply.Success
}
