// Shapes is a fleet for testing stacks across services. Every member serves every
// protocol, and each request carries a route that says how to make each call.
//
// The functions that a stack must show take a mark, which holds the request's id,
// its depth, and a value drawn from the member's secret key. Marks are never sent,
// so a stack that shows the right one has read the right frame.
//
//	shapes serve DIR NAME   serve, and write DIR/NAME.json
//	shapes drive DIR NAME   start a request for each line of stdin, and print each outcome
//
// A request is "ID DEPTH STEP...", and a step is PATTERN/TRANSPORT/MEMBER.
package main

import (
	"bufio"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
)

// A card is what a member publishes about itself.
type card struct {
	Key   string            `json:"key"`
	Addrs map[string]string `json:"addrs"`
}

var (
	dir  string
	self card
)

func main() {
	if len(os.Args) != 4 {
		log.Fatal("usage: shapes serve|drive DIR NAME")
	}
	dir = os.Args[2]
	name := os.Args[3]
	woven = name != "plain"
	// A member that is started again keeps its key and its addresses.
	var err error
	if self, err = readCard(name); err != nil {
		self = card{Key: rand.Text(), Addrs: map[string]string{}}
	}
	startPools()
	if os.Args[1] == "drive" {
		publish(name)
		drive()
		return
	}
	serveHTTP()
	serveGRPC()
	publish(name)
	select {}
}

func readCard(name string) (c card, err error) {
	text, err := os.ReadFile(filepath.Join(dir, name+".json"))
	if err != nil {
		return c, err
	}
	return c, json.Unmarshal(text, &c)
}

func publish(name string) {
	text, err := json.Marshal(self)
	must(err)
	path := filepath.Join(dir, name+".json")
	must(os.WriteFile(path+".new", text, 0o600))
	must(os.Rename(path+".new", path))
	fmt.Println("ready")
}

func must(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func drive() {
	var running sync.WaitGroup
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		text := lines.Text()
		running.Go(func() {
			id, _, _ := strings.Cut(text, " ")
			fmt.Println("done", id, receive(context.Background(), text))
		})
	}
	running.Wait()
}

type request struct {
	id    string
	depth int
	steps []string
}

func parse(text string) (request, error) {
	words := strings.Fields(text)
	if len(words) < 2 {
		return request{}, fmt.Errorf("bad request %q", text)
	}
	depth, err := strconv.Atoi(words[1])
	return request{words[0], depth, words[2:]}, err
}

func (r request) mark() string {
	place := fmt.Sprintf("%s/%d", r.id, r.depth)
	sum := sha256.Sum256([]byte(self.Key + place))
	return fmt.Sprintf("%s/%x", place, sum[:8])
}

// receive does a member's part of a request.
func receive(ctx context.Context, text string) error {
	switch text {
	case "fail":
		return errRefused
	case "stall":
		<-ctx.Done()
		return nil
	}
	r, err := parse(text)
	if err != nil {
		return err
	}
	// The rest of the route goes on even if the caller gives up or dies.
	return handle(context.WithoutCancel(ctx), r.mark(), r)
}

//go:noinline
func handle(ctx context.Context, mark string, r request) error {
	if len(r.steps) == 0 {
		leaf(mark)
		return keep(nil, mark)
	}
	step := strings.Split(r.steps[0], "/")
	if len(step) != 3 || patterns[step[0]] == nil || transports[step[1]] == nil {
		return fmt.Errorf("bad step %q", r.steps[0])
	}
	peer, err := readCard(step[2])
	if err != nil {
		return err
	}
	return keep(patterns[step[0]](ctx, mark, call{
		send: transports[step[1]],
		to:   peer,
		text: fmt.Sprintf("%s %d %s", r.id, r.depth+1, strings.Join(r.steps[1:], " ")),
	}), mark)
}

// keep makes a mark outlive a call, so that an optimised build still has it.
//
//go:noinline
func keep(err error, mark string) error {
	if mark == "" {
		return errors.New("no mark")
	}
	return err
}

// leaf is where every route ends, and where tests put their breakpoint.
//
//go:noinline
func leaf(mark string) { must(keep(nil, mark)) }
