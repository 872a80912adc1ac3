package stage

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/doctor"
	"lull.example/lull/internal/fleettest"
	"lull.example/lull/internal/token"
)

func (s *Stage) findGateway(ctx context.Context) (string, error) {
	status, err := api.GetStatus.Call(ctx, s.Admin, api.None{})
	if err != nil {
		return "", err
	}
	for _, p := range status.Processes {
		if p.Group != "gateway" {
			continue
		}
		sockets, err := doctor.Sockets(map[int]string{p.PID: p.Group})
		if err != nil {
			return "", err
		}
		for _, socket := range sockets {
			if socket.Remote.Port() == 0 {
				return socket.Local.String(), nil
			}
		}
	}
	return "", errors.New("no gateway listens")
}

// SendFreight sends a user's request down fleettest.FreightRoute, and waits for the reply. It fails unless the whole route has served the request.
func (s *Stage) SendFreight(ctx context.Context, user string, order int) error {
	body := fmt.Sprintf(`{"ID":%d,"Customer":%q,"Lane":1,"Weight":5,"Unit":"kg"}`, order, user)
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+s.gateways[order%len(s.gateways)]+"/Freight", strings.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set(token.TagHeader, user)
	request.Header.Set("Fernhill-Timeout", "10s") // of fleet time; with none, a call to a destroyed machine waits until TCP gives up
	reply, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer reply.Body.Close()
	answer, err := io.ReadAll(reply.Body)
	if reply.StatusCode != http.StatusOK {
		return fmt.Errorf("%s: %.100s", reply.Status, answer)
	}
	return err
}

// CheckFreightStack fails unless a stack has variables of each service on that route.
func CheckFreightStack(frames []api.Frame) error {
	for _, group := range fleettest.FreightRoute {
		if !slices.ContainsFunc(frames, func(f api.Frame) bool { return f.Group == group && f.Gap == "" && len(f.Locals) > 0 }) {
			return fmt.Errorf("its stack has no variables of %s", group)
		}
	}
	return nil
}
