package tcptimer

import (
	"errors"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/proc"
)

// FindSenders returns the sockets that may be at the other ends of some connections. It looks in the networks of some processes.
func FindSenders(processes []proc.ID, connections []Full) (senders []Sender, err error) {
	const sending = 1<<unix.BPF_TCP_ESTABLISHED | 1<<unix.BPF_TCP_CLOSE_WAIT | 1<<unix.BPF_TCP_FIN_WAIT1 | 1<<unix.BPF_TCP_CLOSING | 1<<unix.BPF_TCP_LAST_ACK
	err = eachInNetworks(processes, sending, func(s listed) {
		sender := Sender{Ends: proc.Ends{Local: s.local, Remote: s.remote}, Acked: s.info.Bytes_acked, Unsent: s.unsent, Closed: s.isNameless}
		if slices.ContainsFunc(connections, func(c Full) bool { return sender.likenessTo(c) != unlike }) {
			senders = append(senders, sender)
		}
	})
	return senders, err
}

// eachInNetworks is eachListed for all the networks of some processes.
func eachInNetworks(processes []proc.ID, states uint32, visit func(listed)) (err error) {
	networks := map[string]proc.ID{}
	for _, id := range processes {
		if network, err := os.Readlink(proc.Path(id.Pid, "ns/net")); err == nil {
			networks[network] = id
		}
	}
	for _, id := range networks {
		err = errors.Join(err, eachListed(id, unix.AF_INET, states, 0, visit), eachListed(id, unix.AF_INET6, states, 0, visit))
	}
	return err
}
