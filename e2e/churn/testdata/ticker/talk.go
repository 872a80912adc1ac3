//go:build linux

package main

import (
	"io"
	"log"
	"net"
	"net/http"
	"strconv"
	"sync"
	"time"
)

// tolerance is the fleet's, and a millisecond for rounding.
const tolerance = 16 * time.Millisecond

var lastHeard sync.Map // of time.Time, by protocol and address

func stamp() string { return strconv.FormatInt(time.Now().UnixNano(), 10) }

// hear logs a message from the future, and each peer that is heard after a silence.
func hear(protocol, from, text string) {
	sent, _ := strconv.ParseInt(text, 10, 64)
	host, _, _ := net.SplitHostPort(from)
	if ahead := time.Until(time.Unix(0, sent)); ahead > tolerance {
		log.Printf("surprise: %s message from %s is %v ahead", protocol, host, ahead)
	}
	if last, isKnown := lastHeard.Swap(protocol+host, time.Now()); !isKnown || time.Since(last.(time.Time)) > 300*time.Millisecond {
		log.Printf("hears %s over %s", host, protocol)
	}
}

func talk(own string, peers []string) {
	datagrams, err := net.ListenPacket("udp", own)
	if err != nil {
		log.Fatal(err)
	}
	go func() {
		for buffer := make([]byte, 64); ; {
			if n, from, err := datagrams.ReadFrom(buffer); err == nil {
				hear("udp", from.String(), string(buffer[:n]))
			}
		}
	}()
	http.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		hear("tcp", r.RemoteAddr, r.URL.RawQuery)
		_, _ = io.WriteString(w, stamp())
	})
	for _, peer := range peers {
		go func() {
			for range time.Tick(5 * time.Millisecond) {
				if to, err := net.ResolveUDPAddr("udp", peer); err == nil {
					_, _ = datagrams.WriteTo([]byte(stamp()), to)
				}
			}
		}()
		go func() {
			client := http.Client{Timeout: time.Second}
			for range time.Tick(10 * time.Millisecond) {
				if reply, err := client.Get("http://" + peer + "/?" + stamp()); err == nil {
					text, _ := io.ReadAll(reply.Body)
					_ = reply.Body.Close()
					hear("tcp", peer, string(text))
				}
			}
		}()
	}
}
