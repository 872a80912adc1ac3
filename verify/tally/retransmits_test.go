package tally

import "testing"

func TestRetransmitsAreFoundByName(t *testing.T) {
	const others = "Ip: Forwarding DefaultTTL\nIp: 1 64\n"
	got, err := parseRetransmits([]byte(others + "Tcp: MaxConn OutSegs RetransSegs InErrs\nTcp: -1 900 17 3\nUdp: NoPorts\nUdp: 5\n"))
	if got != 17 || err != nil {
		t.Errorf("got %d, %v; want 17", got, err)
	}
	for _, tcp := range []string{"", "Tcp: OutSegs\nTcp: 900\n", "Tcp: OutSegs RetransSegs\nTcp: 900\n", "Tcp: RetransSegs\nTcp: many\n"} {
		if got, err := parseRetransmits([]byte(others + tcp)); err == nil {
			t.Errorf("%q gave %d, and no error", tcp, got)
		}
	}
	if _, err := readRetransmits(); err != nil {
		t.Error(err)
	}
}
