// Bourse is the workload of bench/harm: an auction house with a Raft group, and a
// lock on each lot that is held across a remote call and aborted after 200 ms.
//
//	bourse ROLE INDEX HOST
//
// Every process listens on HOST, and prints one line for each thing that it notices.
package main

import (
	"fmt"
	"log"
	"net"
	"os"
	"strconv"
)

// The first port of each role.
const (
	registrarPort = 7100 + 10*iota
	vaultPort
	deskPort
	appraiserPort
	biddersPort
)

const registrars, desks, appraisers = 3, 2, 2

var host string

func address(port int) string { return net.JoinHostPort(host, strconv.Itoa(port)) }

func main() {
	roles := map[string]func(index int) error{
		"registrar": runRegistrar, "vault": runVault, "desk": runDesk, "appraiser": runAppraiser, "bidders": runBidders,
	}
	if len(os.Args) != 4 || roles[os.Args[1]] == nil {
		log.Fatal("usage: bourse registrar|vault|desk|appraiser|bidders INDEX HOST")
	}
	index, err := strconv.Atoi(os.Args[2])
	if host = os.Args[3]; err == nil {
		err = roles[os.Args[1]](index)
	}
	log.Fatal(err)
}

func note(what string, amount int64) { fmt.Println(what, amount) }
