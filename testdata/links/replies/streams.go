package main

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"runtime"
	"sync"
	"time"

	"connectrpc.com/connect"
)

//go:noinline
func noted(author string) { fmt.Println("a note from", author) }

func handleStreams() {
	http.Handle("/Audit/Collect", connect.NewClientStreamHandler("/Audit/Collect", func(_ context.Context, notes *connect.ClientStream[text]) (*connect.Response[text], error) {
		for notes.Receive() {
			noted(notes.Msg().Value)
		}
		return connect.NewResponse(&text{}), nil
	}))
	http.HandleFunc("/lines", func(_ http.ResponseWriter, r *http.Request) {
		for lines := bufio.NewScanner(r.Body); lines.Scan(); {
			noted(lines.Text())
		}
	})
	http.HandleFunc("/note", note)
	http.HandleFunc("/upload", upload)
	http.HandleFunc("/batch", batch)
	http.HandleFunc("/echo", func(w http.ResponseWriter, r *http.Request) { must(w.Write(must(io.ReadAll(r.Body)))) })
}

func post(ctx context.Context, client *http.Client, body io.Reader) {
	if reply, err := client.Do(must(http.NewRequestWithContext(ctx, http.MethodPost, self+"/lines", body))); err == nil {
		_ = reply.Body.Close()
	}
}

type readerFunc func([]byte) (int, error)

func (read readerFunc) Read(to []byte) (int, error) { return read(to) }

// openers each open a stream, and return the function that sends on it.
var openers = map[string]func(context.Context, *http.Client) func(string){
	"connect": func(ctx context.Context, client *http.Client) func(string) {
		stream := connect.NewClient[text, text](client, self+"/Audit/Collect").CallClientStream(ctx)
		return func(user string) { must(0, stream.Send(&text{Value: user})) }
	},
	"pipe": func(ctx context.Context, client *http.Client) func(string) {
		out, in := io.Pipe()
		go post(ctx, client, readerFunc(out.Read)) // as a tracer's wrapper would hide the pipe
		return func(user string) { must(fmt.Fprintln(in, user)) }
	},
	"pump": func(ctx context.Context, client *http.Client) func(string) {
		users := make(chan string, 1)
		out, in := io.Pipe()
		go post(ctx, client, out)
		go func() {
			for user := range users {
				must(fmt.Fprintln(in, user))
			}
		}()
		return func(user string) { users <- user }
	},
	"channel": func(ctx context.Context, client *http.Client) func(string) {
		users := make(chan string, 1)
		go post(ctx, client, readerFunc(func(to []byte) (int, error) { return copy(to, <-users+"\n"), nil }))
		return func(user string) { users <- user }
	},
	"sleeps": polling(func() { time.Sleep(time.Millisecond) }),
	"yields": polling(runtime.Gosched),
	"spins":  polling(func() {}),
}

// polling returns an opener whose body looks for bytes in a buffer, and calls idle while that is empty.
func polling(idle func()) func(context.Context, *http.Client) func(string) {
	return func(ctx context.Context, client *http.Client) func(string) {
		var lock sync.Mutex
		var buffer bytes.Buffer
		hasLooked, notes := make(chan bool), 0
		look := sync.OnceFunc(func() { close(hasLooked) })
		go post(ctx, client, readerFunc(func(to []byte) (int, error) {
			for ; ; look() {
				lock.Lock()
				n, _ := buffer.Read(to)
				isOver := notes == 2 // so that nothing spins for ever
				lock.Unlock()
				if n > 0 {
					return n, nil
				} else if isOver {
					return 0, io.EOF
				}
				idle()
			}
		}))
		<-hasLooked
		return func(user string) {
			lock.Lock()
			defer lock.Unlock()
			notes++
			buffer.WriteString(user + "\n")
		}
	}
}

var streams = struct {
	sync.Mutex
	send map[string]func(string)
}{send: map[string]func(string){}}

// note sends its user's name on a stream that the first request opens. It returns when its client leaves.
func note(_ http.ResponseWriter, r *http.Request) {
	user, way, version := r.FormValue("user"), r.FormValue("way"), r.FormValue("version")
	streams.Lock()
	if streams.send[way+version] == nil {
		streams.send[way+version] = openers[way](context.WithoutCancel(r.Context()), clients[version])
	}
	streams.send[way+version](user)
	streams.Unlock()
	<-r.Context().Done()
}

// upload waits for a call of its own, whose body a goroutine writes.
func upload(_ http.ResponseWriter, r *http.Request) {
	user := r.FormValue("user")
	out, in := io.Pipe()
	go func() {
		_, err := fmt.Fprintln(in, user)
		_ = in.CloseWithError(err)
	}()
	post(r.Context(), clients[r.FormValue("version")], out)
}

// batch sends a body that is itself a request, which is written out as the body is read. It answers with what arrived.
func batch(w http.ResponseWriter, r *http.Request) {
	var written bytes.Buffer
	write := sync.OnceFunc(func() {
		must(0, must(http.NewRequest(http.MethodGet, "http://inner/", nil)).Write(struct{ io.Writer }{&written}))
	})
	reply, err := clients[r.FormValue("version")].Post(self+"/echo", "", readerFunc(func(to []byte) (int, error) {
		write()
		return written.Read(to)
	}))
	must(0, err)
	defer reply.Body.Close()
	must(io.Copy(w, reply.Body))
}
