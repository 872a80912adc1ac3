package mesh

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"lull.example/fernhill/internal/catalog"
)

// A peer is one member of another group. It is safe for concurrent use.
type peer interface {
	call(ctx context.Context, method string, request, reply any) error
	close()
}

func dial(protocol catalog.Protocol, address string) (peer, error) {
	if protocol == catalog.HTTP {
		transport := &http.Transport{MaxIdleConnsPerHost: 256, DisableCompression: true}
		return httpPeer{url: "http://" + address + "/", client: &http.Client{Transport: transport}}, nil
	}
	conn, err := grpc.NewClient("passthrough:///"+address,
		grpc.WithNoProxy(),
		grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithDefaultCallOptions(grpc.CallContentSubtype(jsonCodec{}.Name())))
	if err != nil {
		return nil, err
	}
	conn.Connect()
	return grpcPeer{conn}, nil
}

type grpcPeer struct{ conn *grpc.ClientConn }

func (p grpcPeer) call(ctx context.Context, method string, request, reply any) error {
	return p.conn.Invoke(ctx, "/"+grpcService+"/"+method, request, reply)
}

func (p grpcPeer) close() { p.conn.Close() }

type httpPeer struct {
	url    string
	client *http.Client
}

func (p httpPeer) call(ctx context.Context, method string, request, reply any) error {
	body, err := json.Marshal(request)
	if err != nil {
		return err
	}
	post, err := http.NewRequestWithContext(ctx, http.MethodPost, p.url+method, bytes.NewReader(body))
	if err != nil {
		return err
	}
	if deadline, ok := ctx.Deadline(); ok {
		post.Header.Set(timeoutHeader, time.Until(deadline).String())
	}
	if method == "Deliver" { // as an engineer would, since a stack crosses a queue only for a request that someone follows
		post.Header.Set("Lull-Tag", "courier")
	}
	response, err := p.client.Do(post)
	if err != nil {
		if ctx.Err() == nil {
			return status.Error(codes.Unavailable, err.Error())
		}
		return err
	}
	defer response.Body.Close()
	if body, err = io.ReadAll(response.Body); err != nil {
		return err
	}
	switch response.StatusCode {
	case http.StatusOK:
		return json.Unmarshal(body, reply)
	case http.StatusGatewayTimeout:
		return fmt.Errorf("%s: %w", method, context.DeadlineExceeded)
	default:
		return errors.New(string(bytes.TrimSpace(body)))
	}
}

func (p httpPeer) close() { p.client.CloseIdleConnections() }
