package launch

import (
	"context"
	"encoding/json"
	"errors"
)

// AwaitTurn returns once the agent at socket would let a service start: the host has the fleet's clock, and that runs.
// It fails at once if no agent listens, or when the agent goes away.
func AwaitTurn(ctx context.Context, socket string) error {
	conn, err := Dial(socket)
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	err = json.NewEncoder(conn).Encode(hello{Version: protocolVersion, OnlyAsks: true})
	for replies := json.NewDecoder(conn); err == nil; {
		var reply refusal
		err = replies.Decode(&reply)
		if reply.Error != "" {
			return errors.New(reply.Error)
		}
		if reply.MayStart {
			return nil
		}
	}
	return err
}
