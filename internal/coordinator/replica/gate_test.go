package replica

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

// This simulates Raft as hashicorp/raft has it, with changes of one member at a time and compaction, behind the real judge.
// Messages are lost, late and out of order. Any member may restart at any time, and one at a time with an old or empty disk.

var gateSeeds = flag.Int("seeds", 500, "how many histories the gate is simulated in")

// A flaw leaves out a part of the gate.
type flaw string

const (
	noGate       flaw = "no gate"
	noFloor      flaw = "votes for any log"
	noTerm       flaw = "keeps its own term"
	noAbstention flaw = "votes in the highest term"
	latestOnly   flaw = "asks only the latest configuration"
)

type simEntry struct {
	term            uint64
	id              int      // different for each entry
	members, voters []string // of the configuration from here on
	configures      bool
}

// A simDisk has its whole log, but can send only the entries after compacted. The first is there from the start.
type simDisk struct {
	term               uint64
	vote               string
	log                []simEntry
	applied, compacted int
}

func (d simDisk) last() entryID {
	if len(d.log) == 0 {
		return entryID{}
	}
	return entryID{d.log[len(d.log)-1].term, uint64(len(d.log))}
}

func (d simDisk) latest() (e simEntry) {
	if len(d.log) > 0 {
		e = d.log[len(d.log)-1]
	}
	return e
}

type simNode struct {
	name string
	simDisk
	backups []simDisk

	life    int // replies to an earlier one are lost with its connections
	heard   map[string]standing
	passed  bool
	floor   entryID
	votes   map[string]bool // while it is a candidate
	matches map[string]int  // while it leads
	commit  int
}

type simMessage struct {
	from, to string
	due      int // the step before which it does not arrive
	deliver  func()
}

type simulation struct {
	*rand.Rand
	flaw           flaw
	nodes          map[string]*simNode
	names          []string
	inFlight       []simMessage
	side           map[string]int
	victim         *simNode // whose disk was last lost, until it has caught up
	committed      []simEntry
	commitIn       []uint64 // the term in which each was committed
	leaders        map[uint64]string
	restarts       int // in a thousand steps
	entries, steps int
	counts         map[string]int
	violation      string
}

func newSimulation(seed uint64, f flaw, counts map[string]int) *simulation {
	s := &simulation{Rand: rand.New(rand.NewPCG(seed, 1)), flaw: f, counts: counts, names: []string{"a", "b", "c", "d", "e"}[:3+seed%3]}
	s.nodes, s.side, s.leaders = map[string]*simNode{}, map[string]int{}, map[uint64]string{}
	s.restarts = 1 << (seed / 3 % 4)
	first := simEntry{term: 1, members: s.names[:3], voters: s.names[:3], configures: true}
	for i, name := range s.names {
		n := &simNode{name: name}
		if i < 3 {
			n.simDisk, n.passed = simDisk{term: 1, log: []simEntry{first}, applied: 1, compacted: 1}, true
		}
		s.nodes[name], n.heard = n, map[string]standing{name: s.standing(n)}
	}
	return s
}

// standing mirrors logStore.standing.
func (s *simulation) standing(n *simNode) standing {
	st := standing{Term: n.term, Last: n.last(), Applied: uint64(n.applied)}
	from := max(n.applied-1, 0)
	if s.flaw == latestOnly {
		from = max(len(n.log)-1, 0)
	}
	for _, e := range n.log[from:] {
		st.Members, st.Voters = union(st.Members, e.members), union(st.Voters, e.voters)
	}
	return st
}

// due makes some messages so late that a member can restart meanwhile.
func (s *simulation) due() int {
	if s.IntN(8) > 0 {
		return 0
	}
	return s.steps + s.IntN(300)
}

// call sends a request. What it returns, if anything, is run as the reply arrives.
func (s *simulation) call(from, to *simNode, serve func() (reply func())) {
	life := from.life
	s.inFlight = append(s.inFlight, simMessage{from.name, to.name, s.due(), func() {
		if reply := serve(); reply != nil {
			s.inFlight = append(s.inFlight, simMessage{to.name, from.name, s.due(), func() {
				if from.life == life {
					reply()
				}
			}})
		}
	}})
}

func (s *simulation) poll(n *simNode) {
	v := judge(n.name, n.heard)
	if v.passes() && slices.Contains(v.members, n.name) || s.flaw == noGate {
		n.passed = true
		if s.flaw != noGate && s.flaw != noFloor {
			n.floor = v.floor
		}
		if s.flaw != noGate && s.flaw != noTerm {
			if v.term > n.term {
				n.vote = ""
			}
			if n.term = v.term; s.flaw != noAbstention {
				n.vote = "nobody"
			}
		}
		return
	}
	for _, address := range union(v.members, []string{s.names[s.IntN(len(s.names))]}) { // any other may be a seed
		if other := s.nodes[address]; other != n {
			s.call(n, other, func() func() {
				answer := s.standing(other)
				return func() { n.heard[address] = answer }
			})
		}
	}
}

func (n *simNode) follow(term uint64) {
	if term > n.term {
		n.term, n.vote, n.votes, n.matches = term, "", nil, nil
	}
}

func isMajority(voters []string, agrees func(string) bool) bool {
	return 2*len(slices.DeleteFunc(slices.Clone(voters), agrees)) < len(voters)
}

func (s *simulation) campaign(n *simNode) {
	if !slices.Contains(n.latest().voters, n.name) || n.last().isBefore(n.floor) {
		return
	}
	n.follow(n.term + 1)
	n.vote, n.votes = n.name, map[string]bool{n.name: true}
	term, last := n.term, n.last()
	for _, name := range n.latest().voters {
		voter := s.nodes[name]
		if voter == n {
			continue
		}
		s.call(n, voter, func() func() {
			if !voter.passed || last.isBefore(voter.floor) {
				return nil
			}
			voter.follow(term)
			if voter.term != term || voter.vote != n.name && (voter.vote != "" || last.isBefore(voter.last())) {
				return nil
			}
			voter.vote = n.name
			return func() { s.countVote(n, term, name) }
		})
	}
}

func (s *simulation) countVote(n *simNode, term uint64, voter string) {
	if n.term != term || n.votes == nil {
		return
	}
	n.votes[voter] = true
	if !isMajority(n.latest().voters, func(name string) bool { return n.votes[name] }) {
		return
	}
	if other, taken := s.leaders[term]; taken {
		s.violation = fmt.Sprintf("%s and %s both lead term %d", other, n.name, term)
	}
	for i, e := range s.committed {
		if s.commitIn[i] < term && (i >= len(n.log) || n.log[i].id != e.id) {
			s.violation = fmt.Sprintf("%s leads term %d without committed entry %d", n.name, term, i+1)
		}
	}
	s.leaders[term], n.votes, n.matches = n.name, nil, map[string]int{}
	s.counts["elections"]++
	s.add(n, n.latest().members, n.latest().voters, false)
}

func (s *simulation) add(n *simNode, members, voters []string, configures bool) {
	s.entries++
	n.log = append(slices.Clip(n.log), simEntry{n.term, s.entries, members, voters, configures})
	if s.IntN(4) > 0 {
		s.replicate(n)
	}
}

// reconfigure adds a member with no vote, gives it one, or removes one. A fleet keeps two voters, or else it would have one disk.
func (s *simulation) reconfigure(n *simNode) {
	isPending := slices.ContainsFunc(n.log[n.commit:], func(e simEntry) bool { return e.configures })
	if isPending || n.commit == 0 || n.log[n.commit-1].term != n.term {
		return
	}
	members, voters, name := n.latest().members, n.latest().voters, s.names[s.IntN(len(s.names))]
	without := func(list []string) []string {
		return slices.DeleteFunc(slices.Clone(list), func(other string) bool { return other == name })
	}
	switch {
	case !slices.Contains(members, name) && len(members) < MaxMembers:
		members = union(members, []string{name})
	case slices.Contains(members, name) && !slices.Contains(voters, name) && s.nodes[name].passed:
		voters = union(voters, []string{name})
	case slices.Contains(members, name) && name != n.name && len(without(voters)) >= 2:
		members, voters = without(members), without(voters)
	default:
		return
	}
	s.counts["changes of members"]++
	s.add(n, members, voters, true)
}

func (s *simulation) replicate(n *simNode) {
	term, disk, commit := n.term, n.simDisk, n.commit
	for _, name := range n.latest().members {
		follower, through := s.nodes[name], len(disk.log)
		if follower == n {
			continue
		}
		if s.IntN(4) == 0 {
			through = max(disk.applied, 1+s.IntN(through))
		}
		s.call(n, follower, func() func() {
			if !follower.passed {
				return nil
			}
			follower.follow(term)
			if theirs := follower.term; theirs > term {
				return func() { n.follow(theirs) }
			}
			follower.votes = nil
			matched := s.take(follower, disk, through, commit)
			return func() { s.acknowledge(n, term, name, matched) }
		})
	}
}

// take gives a follower entries, or a copy of the state if those that it needs are compacted. It returns how far the logs now agree.
func (s *simulation) take(n *simNode, leader simDisk, through, commit int) int {
	same := 0
	for same < min(len(n.log), through) && n.log[same].term == leader.log[same].term {
		same++
	}
	if same < leader.compacted {
		s.counts["copies of the state"]++
		if leader.applied > n.applied {
			n.log, n.applied, n.compacted = leader.log[:leader.applied], leader.applied, leader.applied
		}
		return leader.applied
	}
	if same < through {
		if same < n.applied {
			s.violation = fmt.Sprintf("%s drops entry %d, which it has applied", n.name, same+1)
		}
		n.log = slices.Concat(n.log[:same], leader.log[same:through])
	}
	n.commit = max(n.commit, min(commit, through))
	return through
}

func (s *simulation) acknowledge(n *simNode, term uint64, follower string, matched int) {
	if n.term != term || n.matches == nil {
		return
	}
	n.matches[follower], n.matches[n.name] = max(n.matches[follower], matched), len(n.log)
	for index := len(n.log); index > n.commit && n.log[index-1].term == term; index-- {
		if isMajority(n.latest().voters, func(name string) bool { return n.matches[name] >= index }) {
			n.commit = index
		}
	}
	for i, e := range n.log[:n.commit] {
		if i == len(s.committed) {
			s.committed, s.commitIn = append(s.committed, e), append(s.commitIn, term)
			s.counts["commits"]++
		} else if s.committed[i].id != e.id {
			s.violation = fmt.Sprintf("%s commits another entry %d", n.name, i+1)
		}
	}
}

func (s *simulation) restart(n *simNode) {
	isMended := s.victim == nil || s.victim == n || s.victim.passed && !s.victim.last().isBefore(s.victim.floor) && len(s.victim.log) >= s.mendedAt()
	if isMended && s.IntN(4) > 0 {
		n.simDisk, s.victim = simDisk{}, n
		if len(n.backups) > 0 && s.IntN(3) > 0 {
			n.simDisk = n.backups[max(0, len(n.backups)-1-s.IntN(3))]
		}
		s.counts["old or empty disks"]++
	}
	s.boot(n)
}

func (s *simulation) boot(n *simNode) {
	n.life++
	n.passed, n.floor, n.votes, n.matches, n.commit = false, entryID{}, nil, nil, n.applied
	n.heard = map[string]standing{n.name: s.standing(n)}
}

// mendedAt is how long a victim's log must be. With a flaw it may have no floor, and the fault must still be the only one.
func (s *simulation) mendedAt() int {
	if s.flaw == noGate || s.flaw == noFloor {
		return len(s.committed)
	}
	return 0
}

func (s *simulation) step() {
	s.steps++
	n := s.nodes[s.names[s.IntN(len(s.names))]]
	switch dice := s.IntN(1000); {
	case dice < 650:
		s.deliver()
	case dice < 665:
		for _, name := range s.names {
			s.side[name] = s.IntN(4) / 3
		}
	case dice < 665+s.restarts:
		s.restart(n)
	case dice < 690:
		n.backups = append(n.backups, n.simDisk)
	case !n.passed:
		s.poll(n)
	case dice < 740:
		n.applied = max(n.applied, min(n.commit, len(n.log)))
		if s.IntN(2) == 0 {
			n.compacted = n.applied
		}
	case n.matches == nil:
		if dice < 770 {
			s.campaign(n)
		}
	case dice < 840:
		s.reconfigure(n)
	case dice < 920:
		s.add(n, n.latest().members, n.latest().voters, false)
	default:
		s.replicate(n)
	}
}

// deliver takes any message. One that a cut stops is lost, or waits.
func (s *simulation) deliver() {
	if len(s.inFlight) == 0 {
		return
	}
	i := s.IntN(len(s.inFlight))
	m := s.inFlight[i]
	isCut := s.side[m.from] != s.side[m.to]
	if m.due > s.steps || isCut && s.IntN(4) > 0 {
		return
	}
	s.inFlight = slices.Delete(s.inFlight, i, i+1)
	if !isCut {
		m.deliver()
	}
}

// simulate returns the first violation in some histories, if there is any.
func simulate(f flaw, first uint64, seeds int, counts map[string]int) string {
	for seed := first; seed < first+uint64(seeds); seed++ {
		s := newSimulation(seed, f, counts)
		for step := range 3000 {
			s.step()
			if s.violation != "" {
				return fmt.Sprintf("seed %d, step %d: %s", seed, step, s.violation)
			}
		}
	}
	return ""
}

func TestTheGateLosesNoCommit(t *testing.T) {
	t.Parallel()
	counts := map[string]int{}
	if violation := simulate("", 0, *gateSeeds, counts); violation != "" {
		t.Fatal(violation)
	}
	t.Log(counts)
	if len(counts) != 5 || slices.Min(slices.Collect(maps.Values(counts))) < *gateSeeds {
		t.Errorf("too little happened: %v", counts)
	}
}

func TestEachPartOfTheGateIsNeeded(t *testing.T) {
	// Some flaws show in one history of thousands, so each search begins where the last found one.
	for f, first := range map[flaw]uint64{noGate: 0, noFloor: 0, noTerm: 1491, latestOnly: 1758} {
		t.Run(string(f), func(t *testing.T) {
			t.Parallel()
			violation := simulate(f, first, 20_000, map[string]int{})
			if violation == "" {
				t.Error("the simulation does not notice")
			}
			t.Log(violation)
		})
	}
}

// Random histories seldom hold a vote back for so long, so this one is written out.
func TestAMemberWithAnEmptyDiskDoesNotVoteTwice(t *testing.T) {
	for _, f := range []flaw{"", noAbstention} {
		s := newSimulation(0, f, map[string]int{})
		a, b, c := s.nodes["a"], s.nodes["b"], s.nodes["c"]
		take := func(from, to *simNode) (deliver func()) {
			i := slices.IndexFunc(s.inFlight, func(m simMessage) bool { return m.from == from.name && m.to == to.name })
			deliver, s.inFlight = s.inFlight[i].deliver, nil
			return deliver
		}
		deliverAll := func() {
			for ; len(s.inFlight) > 0; s.inFlight = s.inFlight[1:] {
				s.inFlight[0].deliver()
			}
		}
		s.campaign(a)
		take(a, b)()
		lateVote := take(b, a)
		b.simDisk = simDisk{}
		s.boot(b)
		for !b.passed {
			s.poll(b)
			deliverAll()
		}
		s.campaign(c)
		take(c, b)()
		if len(s.inFlight) > 0 {
			take(b, c)()
		}
		lateVote()
		if (s.violation != "") != (f == noAbstention) {
			t.Errorf("with the flaw %q, the violation is %q", f, s.violation)
		}
	}
}
