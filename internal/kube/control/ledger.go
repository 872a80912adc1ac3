package control

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	meta "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/apis/meta/v1/unstructured"
	"k8s.io/apimachinery/pkg/types"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/kube"
)

// ledger is a ConfigMap with each role that a user was given, and for which groups, until that user is revoked. An administrator can delete a Ticket
// object, and its user would then never be reviewed again. A finalizer would see that too, but would block an uninstallation.
const ledger = "lull-users"

func ledgerKey(user string, role api.Role) string {
	return fmt.Sprintf("%s.%.16x", role, sha256.Sum256([]byte(user)))
}

// withGroups ends the key of an entry whose value has a ticket's groups, on a line before its user.
const withGroups = ".groups"

func entryOf(user string, status *kube.TicketStatus) (key, value string) {
	if status.Groups == "" {
		return ledgerKey(user, status.Role), user
	}
	value = string(status.Groups) + "\n" + user
	return ledgerKey(value, status.Role) + withGroups, value
}

func parseEntry(key, value string) (user string, role api.Role, groups api.Groups) {
	name, _, _ := strings.Cut(key, ".")
	if !strings.HasSuffix(key, withGroups) {
		return value, api.Role(name), ""
	}
	list, user, _ := strings.Cut(value, "\n")
	return user, api.Role(name), api.Groups(list)
}

func (c *controller) enter(ctx context.Context, user string, status *kube.TicketStatus) error {
	key, value := entryOf(user, status)
	patch, err := json.Marshal(map[string]any{"data": map[string]string{key: value}})
	if err == nil {
		_, err = c.Cluster.CoreV1().ConfigMaps(c.Namespace).Patch(ctx, ledger, types.MergePatchType, patch, meta.PatchOptions{})
	}
	return err
}

// reviewLedger revokes each user who has a role for which no login vouches any more.
func (c *controller) reviewLedger(ctx context.Context) error {
	maps := c.Cluster.CoreV1().ConfigMaps(c.Namespace)
	given, err := maps.Get(ctx, ledger, meta.GetOptions{})
	if err != nil {
		return err
	}
	logins := c.logins()
	for _, l := range logins {
		if l.Status == nil || l.Status.Role == "" {
			continue
		}
		if key, _ := entryOf(l.Spec.User, l.Status); given.Data[key] == "" { // it is older than the ledger
			err = errors.Join(err, c.enter(ctx, l.Spec.User, l.Status))
		}
	}
	if err != nil || len(unvouched(given.Data, logins)) == 0 {
		return err
	}
	present, err := c.Resources.Resource(ticketResource).List(ctx, meta.ListOptions{}) // the cache may have yet to see a new one
	if err != nil {
		return err
	}
	var objects []*unstructured.Unstructured
	for _, object := range present.Items {
		objects = append(objects, &object)
	}
	logins = asLogins(objects)
	for _, key := range unvouched(given.Data, logins) {
		user, _, _ := parseEntry(key, given.Data[key])
		err = c.revoke(ctx, user, slices.DeleteFunc(slices.Clone(logins), func(l login) bool { return l.Spec.User != user }))
		if err != nil {
			return err
		}
		delete(given.Data, key)
	}
	_, err = maps.Update(ctx, given, meta.UpdateOptions{})
	return unlessRaced(err)
}

// unvouched returns the ledger's keys that have no login. One that is being answered may be about to get any role.
func unvouched(given map[string]string, logins []login) (keys []string) {
	for key, value := range given {
		user, role, groups := parseEntry(key, value)
		vouches := func(l login) bool {
			return l.Spec.User == user && (l.Status == nil || l.Status.Role.Includes(role) && l.Status.Groups.Include(groups))
		}
		if !slices.ContainsFunc(logins, vouches) {
			keys = append(keys, key)
		}
	}
	return keys
}
