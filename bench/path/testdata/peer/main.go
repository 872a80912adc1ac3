// Peer stands for a service or a daemon. It prints its address, and answers each line, which is a number, with so many bytes.
package main

import (
	"bufio"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log"
	"net"
	"runtime"
	"strconv"
)

// extraThreads brings it to about as many as a service has.
const extraThreads = 6

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func main() {
	for range extraThreads {
		go func() {
			runtime.LockOSThread()
			select {}
		}()
	}
	key, template := must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader)), &x509.Certificate{}
	certificate := must(x509.CreateCertificate(rand.Reader, template, template, key.Public(), key))
	config := &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: key}}, DynamicRecordSizingDisabled: true}
	listener := must(tls.Listen("tcp", "127.0.0.1:0", config))
	fmt.Println(listener.Addr())
	for {
		serve(must(listener.Accept()))
	}
}

func serve(conn net.Conn) {
	defer conn.Close()
	reply := make([]byte, 64<<10)
	for lines := bufio.NewScanner(conn); lines.Scan(); {
		for left := must(strconv.Atoi(lines.Text())); left > 0; left -= len(reply) {
			must(conn.Write(reply[:min(left, len(reply))]))
		}
	}
}
