package kube

import (
	"crypto/hmac"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/base64"
	"fmt"
	"os"
	"time"
)

// KeyVariable is the environment variable that holds the Key.
const KeyVariable = "LULL_POD_KEY"

// A Key is a secret that the webhook, the plugins and the agents share, and that no enrolled pod has.
type Key string

// KeyFromEnvironment returns the key in KeyVariable.
func KeyFromEnvironment() (Key, error) {
	key := os.Getenv(KeyVariable)
	if key == "" {
		return "", fmt.Errorf("%s is not set; the Helm chart sets it", KeyVariable)
	}
	return Key(key), nil
}

// Proof is what the webhook gives a pod. Without it, a pod of any namespace could annotate itself into the fleet.
func (k Key) Proof(namespace, group string) string { return k.sign("proof", namespace, group) }

// Permit is what the plugin gives a container. Without it, a container could join as any group under any name.
func (k Key) Permit(group, name string) string { return k.sign("permit", group, name) }

// WarrantHeader carries a Warrant.
const WarrantHeader = "Lull-Warrant"

// Warrant is what the controller shows a node to have a container killed, after some fleet time.
func (k Key) Warrant(containerID string, after time.Duration) string {
	return k.sign("end", containerID, after.String())
}

func (k Key) sign(words ...string) string {
	mac := hmac.New(sha256.New, []byte(k))
	fmt.Fprintf(mac, "%q", words)
	return base64.RawURLEncoding.EncodeToString(mac.Sum(nil)[:18])
}

// Matches compares a proof or a permit with the right one, in constant time.
func Matches(offered, right string) bool {
	return subtle.ConstantTimeCompare([]byte(offered), []byte(right)) == 1
}
