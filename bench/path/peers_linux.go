package main

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"os/exec"
	"syscall"
)

// A peer is a child that runs testdata/peer.
type peer struct {
	*exec.Cmd
	address string
}

type peers []peer

// startPeers returns those that it has started, even with an error.
func startPeers(ctx context.Context, program string, count int) (started peers, err error) {
	for range count {
		p := peer{Cmd: exec.CommandContext(ctx, program)}
		output, err := p.StdoutPipe()
		if err == nil {
			err = p.Start()
		}
		if err != nil {
			return started, err
		}
		_, err = fmt.Fscan(output, &p.address)
		started = append(started, p)
		if err != nil {
			return started, err
		}
	}
	return started, nil
}

func (all peers) signal(signal syscall.Signal) (err error) {
	for _, p := range all {
		err = cmp.Or(err, p.Process.Signal(signal))
	}
	return err
}

func (all peers) stop() error {
	err := all.signal(syscall.SIGSTOP)
	for i := 0; i < len(all) && err == nil; i++ {
		_, err = syscall.Wait4(all[i].Process.Pid, nil, syscall.WUNTRACED, nil)
	}
	return err
}

func (all peers) thaw() error { return all.signal(syscall.SIGCONT) }

func (all peers) end() {
	_ = all.signal(syscall.SIGKILL) // one may have ended by itself
	for _, p := range all {
		_ = p.Wait() // it says that the peer was killed
	}
}

// with connects to the peer for the length of a call.
func (p peer) with(ctx context.Context, use func(net.Conn) error) error {
	dialer := tls.Dialer{Config: &tls.Config{InsecureSkipVerify: true}} // the server is this program's own child
	conn, err := dialer.DialContext(ctx, "tcp", p.address)
	if err != nil {
		return err
	}
	defer conn.Close()
	return use(conn)
}
