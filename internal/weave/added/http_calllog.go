//go:build ignore

package http

import (
	"bytes"
	"io"
	"runtime"
	"strings"
)

// LullStartLog returns zero unless a request that is about to be sent is to be logged.
func LullStartLog(req *Request) runtime.LullLog {
	if !runtime.LullMayLog() || req == nil || req.URL == nil {
		return 0
	}
	return lullStartLog(req.Context())
}

// LullLogTrip makes a call, and logs it. The reply is logged as the program reads it.
func LullLogTrip(log runtime.LullLog, transport RoundTripper, req *Request) (*Response, error) {
	defer log.Leave()
	log.Add(runtime.LullOperation, valueOrDefault(req.Method, MethodGet)+" "+req.URL.Redacted())
	lullLogBody(log, req.Body)
	resp, err := transport.RoundTrip(req)
	if err != nil {
		log.End(err.Error())
		return resp, err
	}
	log.Add(runtime.LullStatus, resp.Status)
	_, isConnection := resp.Body.(io.Writer)
	if isConnection || resp.Body == nil || resp.Body == NoBody || resp.ContentLength == 0 {
		log.End("")
	} else {
		resp.Body = &lullLoggedBody{resp.Body, log}
	}
	return resp, nil
}

// lullLogBody logs a request's body if that is in memory. To read any other would change it.
func lullLogBody(log runtime.LullLog, body io.Reader) {
	inner, isWrapped := unwrapNopCloser(body)
	if !isWrapped {
		return
	}
	switch body := inner.(type) {
	case *bytes.Buffer:
		log.AddBytes(runtime.LullRequest, body.Bytes())
	case *bytes.Reader:
		unread := *body
		unread.WriteTo(lullRequestWriter{log})
	case *strings.Reader:
		unread := *body
		unread.WriteTo(lullRequestWriter{log})
	}
}

type lullRequestWriter struct{ log runtime.LullLog }

func (w lullRequestWriter) Write(text []byte) (int, error) {
	w.log.AddBytes(runtime.LullRequest, text)
	return len(text), nil
}

func (w lullRequestWriter) WriteString(text string) (int, error) {
	w.log.Add(runtime.LullRequest, text)
	return len(text), nil
}

type lullLoggedBody struct {
	io.ReadCloser
	log runtime.LullLog
}

func (b *lullLoggedBody) Read(to []byte) (int, error) {
	size, err := b.ReadCloser.Read(to)
	b.log.AddBytes(runtime.LullReplied, to[:size])
	if err == io.EOF {
		b.log.End("")
	} else if err != nil {
		b.log.End(", then " + err.Error())
	}
	return size, err
}

func (b *lullLoggedBody) Close() error {
	b.log.End("")
	return b.ReadCloser.Close()
}
