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
)

// ledger is a ConfigMap with each role that a user was given, until that user is revoked. An administrator can delete a Ticket
// object, and its user would then never be reviewed again. A finalizer would see that too, but would block an uninstallation.
const ledger = "lull-users"

func ledgerKey(user string, role api.Role) string {
	return fmt.Sprintf("%s.%.16x", role, sha256.Sum256([]byte(user)))
}

func (c *controller) enter(ctx context.Context, user string, role api.Role) error {
	patch, err := json.Marshal(map[string]any{"data": map[string]string{ledgerKey(user, role): user}})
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
		if l.Status != nil && l.Status.Role != "" && given.Data[ledgerKey(l.Spec.User, l.Status.Role)] == "" { // it is older than the ledger
			err = errors.Join(err, c.enter(ctx, l.Spec.User, l.Status.Role))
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
		user := given.Data[key]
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
	for key, user := range given {
		role, _, _ := strings.Cut(key, ".")
		vouches := func(l login) bool {
			return l.Spec.User == user && (l.Status == nil || l.Status.Role.Includes(api.Role(role)))
		}
		if !slices.ContainsFunc(logins, vouches) {
			keys = append(keys, key)
		}
	}
	return keys
}
