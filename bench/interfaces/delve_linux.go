package main

import (
	"bufio"
	"flag"
	"io"
	"net"
	"os/exec"
	"slices"
	"strings"

	"github.com/google/go-dap"
)

// Delve starts the program itself, and ends it when its own input does.

func openDelvesPrompt(s session) (user, error) {
	args := []string{"exec", "--allow-non-terminal-interactive", "-r", "stdin:/dev/null", "-r", "stdout:/dev/null", "-r", "stderr:/dev/null", flag.Arg(0), "--"}
	p := prompt{complaint: "command not available", failure: "Command failed: ", setBreakpoint: "break " + s.function}
	return p.open(s, exec.Command(s.delve, slices.Concat(args, flag.Args()[1:])...))
}

func openDelvesEditor(s session) (user, error) {
	_, out, err := s.start(exec.Command(s.delve, "dap", "--listen", "127.0.0.1:0"))
	if err != nil {
		return nil, err
	}
	greeting, err := out.ReadString('\n')
	if err != nil {
		return nil, err
	}
	go func() { _, _ = io.Copy(io.Discard, out) }() // the program's own output
	_, address, _ := strings.Cut(strings.TrimSpace(greeting), "at: ")
	conn, err := net.Dial("tcp", address)
	if err != nil {
		return nil, err
	}
	s.atEnd(func() { _ = conn.Close() })
	e := &editor{in: conn, out: bufio.NewReader(conn)}
	e.initialize()
	ask[dap.LaunchResponse](e, "launch", object{"mode": "exec", "program": flag.Arg(0), "args": flag.Args()[1:]})
	return e.user(s.function), e.err
}
