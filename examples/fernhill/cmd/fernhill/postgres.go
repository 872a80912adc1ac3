package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"net"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"strconv"
	"syscall"
)

func postgresCommand(flags *flag.FlagSet) func(context.Context) error {
	data := flags.String("data", "data/postgres", "the cluster's `folder`")
	address := flags.String("address", "127.0.0.1:5432", "the loopback `host:port` to listen on")
	return func(ctx context.Context) error {
		host, port, err := net.SplitHostPort(*address)
		if err != nil {
			return err
		}
		if !net.ParseIP(host).IsLoopback() {
			return fmt.Errorf("this server asks for no password, so it listens only on loopback, not on %q", host)
		}
		bin, err := postgresFolder()
		if err != nil {
			return err
		}
		if err := ownFolder(*data); err != nil {
			return err
		}
		if _, err := os.Stat(filepath.Join(*data, "PG_VERSION")); err != nil {
			initdb := exec.CommandContext(ctx, filepath.Join(bin, "initdb"), "--username=fernhill", "--auth=trust", "--locale=C", *data)
			if output, err := initdb.CombinedOutput(); err != nil {
				return fmt.Errorf("initdb: %w\n%s", err, output)
			}
		}
		server := filepath.Join(bin, "postgres")
		return syscall.Exec(server, []string{server, "-D", *data, "-h", host, "-p", port, "-k", "", "-c", "log_min_messages=fatal"}, os.Environ())
	}
}

// postgresFolder finds the server's programs, which Debian keeps off the PATH.
func postgresFolder() (string, error) {
	found, _ := filepath.Glob("/usr/lib/postgresql/*/bin/initdb")
	if path, err := exec.LookPath("initdb"); err == nil {
		found = append(found, path)
	}
	if len(found) == 0 {
		return "", errors.New("found no initdb: install PostgreSQL, or plan with --store=bbolt")
	}
	initdb, err := filepath.EvalSymlinks(found[len(found)-1])
	return filepath.Dir(initdb), err
}

// ownFolder creates the cluster's folder. PostgreSQL refuses to run as root, so
// root hands the folder to nobody and becomes that user.
func ownFolder(dir string) error {
	if err := errors.Join(os.MkdirAll(filepath.Dir(dir), 0o755), os.MkdirAll(dir, 0o700)); err != nil || os.Geteuid() != 0 {
		return err
	}
	nobody, err := user.Lookup("nobody")
	if err != nil {
		return err
	}
	uid, _ := strconv.Atoi(nobody.Uid)
	gid, _ := strconv.Atoi(nobody.Gid)
	return errors.Join(os.Chown(dir, uid, gid), os.Chdir("/"), syscall.Setgroups(nil), syscall.Setgid(gid), syscall.Setuid(uid))
}
