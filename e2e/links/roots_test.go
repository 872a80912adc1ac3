//go:build linux

package links

import (
	"fmt"
	"net"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
)

// A stack ends at the root only if no peer can have brought the work.
func TestConsumerIsNoRoot(t *testing.T) {
	program := rig.Program(rig.Lull(), source+"/consumer")
	peer := rig.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer peer.Close()
	go func() {
		for conn, err := peer.Accept(); err == nil; conn, err = peer.Accept() {
			defer conn.Close()
			go answer(conn)
		}
	}()
	f := rig.Start(t, fleettest.Config{Hosts: 1})
	f.Admin.Do("break", "consumer", "main.handle")
	for way, want := range map[string]api.Gap{
		"dial": api.GapUntraced, "connect": api.GapUntraced, "accept": api.GapUntraced, "datagram": api.GapUntraced, "write": "",
		"call": api.GapUntraced, "c": api.GapUntraced,
	} {
		rig.Must(f.Hosts[0].Launch("consumer", way, program, way, peer.Addr().String()))
		f.Admin.Wait()
		frames := rig.Ask[api.Stack](f.Admin, "stack").Frames
		if got := frames[len(frames)-1].Gap; got != want {
			t.Errorf("%s: the stack ends with the gap %q, want %q", way, got, want)
		}
		f.Admin.Do("continue")
	}
}

func answer(conn net.Conn) {
	if _, err := conn.Read(make([]byte, 1024)); err == nil {
		fmt.Fprint(conn, "HTTP/1.1 200 OK\r\nContent-Length: 3\r\n\r\njob")
	}
}
