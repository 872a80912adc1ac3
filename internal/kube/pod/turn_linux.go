package pod

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"lull.example/lull/internal/base/notify"
)

const (
	// turnTimeout is well over the time after which a node says to ask again.
	turnTimeout = 10 * time.Second
	turnRetry   = 250 * time.Millisecond
)

// awaitTurn asks the node at url until the pod may start. It waits for as long as the node says to ask again, as it does
// in a pause, and fails once lull has been absent from the node for limit.
func awaitTurn(ctx context.Context, url string, limit time.Duration) error {
	told, query := "", ""
	for lastSeen := time.Now(); ; notify.Sleep(ctx, turnRetry) {
		status, why := askTurn(ctx, url+query)
		switch {
		case status == http.StatusOK:
			fmt.Println(why)
			return nil
		case status == http.StatusTooEarly:
			lastSeen, query = time.Now(), "?waited"
		case time.Since(lastSeen) > limit:
			return errors.New(why)
		}
		if why != told {
			told = why
			fmt.Println("waiting:", why)
		}
	}
}

func askTurn(ctx context.Context, url string) (status int, why string) {
	ctx, cancel := context.WithTimeout(ctx, turnTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return 0, err.Error()
	}
	response, err := newTransport().RoundTrip(request)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(io.LimitReader(response.Body, maxBody)) // only for the log
	return response.StatusCode, strings.TrimSpace(string(text))
}
