package coordinator

import (
	"cmp"
	"errors"
	"net"
	"os"
	"strings"
	"syscall"

	"lull.example/lull/internal/base/endpoint"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/home"
)

const defaultAddress = "127.0.0.1:7411"

var addressTable = store.Table[string]("address")

// listen opens the port. Tickets name it, so unless the wish does, it stays the same from run to run.
func listen(db *store.DB, wish string, h home.Home) (port endpoint.Endpoint, err error) {
	if wish != "" && !strings.HasSuffix(wish, ":0") {
		return endpoint.Listen(wish)
	}
	key := cmp.Or(wish, "default")
	last, err := addressTable.Load(db, key)
	if err != nil {
		return port, err
	}
	known := last != ""
	if !known {
		last = addressInLogin(h, wish)
	}
	port, err = endpoint.Listen(cmp.Or(last, wish, defaultAddress))
	if (!known || wish != "") && errors.Is(err, syscall.EADDRINUSE) {
		port, err = endpoint.Listen(cmp.Or(wish, "127.0.0.1:0"))
	}
	if err != nil {
		return port, err
	}
	if !known || last != port.Address().String() {
		_ = addressTable.Save(db, key, port.Address().String()) // the disk reports its own trouble
	}
	return port, nil
}

// addressInLogin recalls the last port for a coordinator that has lost its file.
func addressInLogin(h home.Home, wish string) string {
	login, err := h.Ticket()
	if _, keyErr := os.Stat(h.Identity()); err != nil || keyErr != nil {
		return ""
	}
	host, _, _ := net.SplitHostPort(cmp.Or(wish, defaultAddress))
	_, port, _ := net.SplitHostPort(login.Address)
	return net.JoinHostPort(host, port)
}
