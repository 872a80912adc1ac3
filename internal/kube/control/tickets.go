package control

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"regexp"
	"slices"
	"strings"
	"time"

	authorization "k8s.io/api/authorization/v1"
	meta "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/apis/meta/v1/unstructured"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/schema"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/kube"
	"lull.example/lull/internal/ticket"
)

const (
	// reviewPeriod is how often each user's right is checked again.
	reviewPeriod = 5 * time.Second
	// loginLife ends a login, since Kubernetes does not say when a user leaves a group.
	loginLife = 7 * 24 * time.Hour
	// refusalLife is how long a refusal waits to be read.
	refusalLife = time.Minute
)

var ticketResource = schema.GroupVersionResource{Group: kube.APIGroup, Version: kube.APIVersion, Resource: kube.TicketResource}

// A login is a Ticket object. It stays for as long as its ticket works, as the record of who has which role, and why.
type login struct {
	meta.TypeMeta   `json:",inline"`
	meta.ObjectMeta `json:"metadata"`
	Spec            kube.TicketSpec    `json:"spec"`
	Status          *kube.TicketStatus `json:"status,omitempty"`
}

func (c *controller) logins() []login {
	return asLogins(list[unstructured.Unstructured](c.cache.tickets))
}

func asLogins(objects []*unstructured.Unstructured) (logins []login) {
	for _, object := range objects {
		var l login
		err := runtime.DefaultUnstructuredConverter.FromUnstructured(object.Object, &l)
		if err == nil { // the schema admits no other
			logins = append(logins, l)
		}
	}
	return logins
}

func (c *controller) issueTickets(ctx context.Context) (err error) {
	for _, l := range c.logins() {
		if l.Status == nil {
			err = errors.Join(err, c.answer(ctx, l))
		}
	}
	return err
}

func (c *controller) answer(ctx context.Context, l login) (err error) {
	l.Status, err = c.decide(ctx, l.Spec)
	if err != nil {
		return err
	}
	object, err := runtime.DefaultUnstructuredConverter.ToUnstructured(&l)
	if err == nil {
		_, err = c.Resources.Resource(ticketResource).UpdateStatus(ctx, &unstructured.Unstructured{Object: object}, meta.UpdateOptions{})
	}
	return unlessRaced(err)
}

// decide gives the highest role that RBAC allows.
func (c *controller) decide(ctx context.Context, spec kube.TicketSpec) (*kube.TicketStatus, error) {
	for _, role := range kube.Roles {
		allowed, err := c.allows(ctx, spec, role)
		if err != nil {
			return nil, err
		}
		if !allowed || !spec.Role.Includes(role) {
			continue
		}
		status, err := c.grant(ctx, spec, role)
		if err != nil || status.Refusal != "" {
			return status, err
		}
		err = c.enter(ctx, spec.User, status)
		if err != nil {
			return nil, err
		}
		invitation, err := ticket.Invite(ctx, c.Fleet, api.InviteRequest{User: api.User{Name: userName(spec.User), Role: role, Groups: status.Groups}})
		if err != nil && rpc.CodeOf(err) != rpc.Conflict {
			return nil, err
		}
		if err == nil {
			status.Sealed, err = kube.SealTicket(spec.PublicKey, invitation.Ticket)
		}
		if err != nil {
			return &kube.TicketStatus{Refusal: err.Error()}, nil
		}
		return status, nil
	}
	return &kube.TicketStatus{Refusal: fmt.Sprintf("%q has no role in lull; ask to be bound to the ClusterRole lull-look, lull-snapshot, lull-debug or lull-admin", spec.User)}, nil
}

// allows asks the API server about a verb that has the role's name.
func (c *controller) allows(ctx context.Context, spec kube.TicketSpec, role api.Role) (bool, error) {
	return c.review(ctx, spec, authorization.ResourceAttributes{Group: kube.APIGroup, Resource: kube.TicketResource, Verb: string(role)})
}

// review asks the API server whether a login's user may do something.
func (c *controller) review(ctx context.Context, spec kube.TicketSpec, action authorization.ResourceAttributes) (bool, error) {
	review, err := c.Cluster.AuthorizationV1().SubjectAccessReviews().Create(ctx, &authorization.SubjectAccessReview{Spec: authorization.SubjectAccessReviewSpec{
		User: spec.User, Groups: spec.Groups, ResourceAttributes: &action,
	}}, meta.CreateOptions{})
	return err == nil && review.Status.Allowed, err
}

// reviewTickets revokes the users who have lost a right, and deletes the records that no longer matter.
func (c *controller) reviewTickets(ctx context.Context) (err error) {
	byUser := map[string][]login{}
	for _, l := range c.logins() {
		switch {
		case l.Status != nil && l.Status.Role != "":
			byUser[l.Spec.User] = append(byUser[l.Spec.User], l)
		case time.Since(l.CreationTimestamp.Time) > refusalLife:
			err = errors.Join(err, c.deleteLogins(ctx, l))
		}
	}
	namespacesByGroup := c.namespacesByGroup()
	for user, logins := range byUser {
		err = errors.Join(err, c.reviewUser(ctx, user, logins, namespacesByGroup))
	}
	return err
}

func (c *controller) reviewUser(ctx context.Context, user string, logins []login, namespacesByGroup map[string][]string) error {
	newest, superseded := newestOfEachRole(logins)
	for role, l := range newest {
		allowed, err := c.allows(ctx, l.Spec, role)
		if err != nil {
			return err
		}
		if allowed && isFresh(role, logins) {
			continue
		}
		return c.revoke(ctx, user, logins)
	}
	for _, l := range logins {
		if slices.ContainsFunc(superseded, func(old login) bool { return old.Name == l.Name }) {
			continue
		}
		l.Spec = newest[l.Status.Role].Spec // which has the user's latest groups in the cluster
		stands, err := c.keepsGroups(ctx, l, namespacesByGroup)
		if err != nil {
			return err
		}
		if !stands {
			return c.revoke(ctx, user, logins)
		}
	}
	return c.deleteLogins(ctx, superseded...)
}

// revoke deletes the user's logins second, so that a failure in between revokes again.
func (c *controller) revoke(ctx context.Context, user string, logins []login) error {
	_, err := api.Revoke.Call(ctx, c.Fleet, api.User{Name: userName(user)})
	if err != nil {
		return err
	}
	slog.Info("revoked a user whose right or login has ended", "user", user)
	return c.deleteLogins(ctx, logins...)
}

// isFresh reports whether a user has lately logged in with a role, or with one that includes it.
func isFresh(role api.Role, logins []login) bool {
	return slices.ContainsFunc(logins, func(l login) bool {
		return l.Status.Role.Includes(role) && time.Since(l.CreationTimestamp.Time) < loginLife
	})
}

// newestOfEachRole picks the logins that vouch for a user's tickets. A coordinator cannot end one ticket alone.
func newestOfEachRole(logins []login) (newest map[api.Role]login, superseded []login) {
	newest = map[api.Role]login{}
	for _, l := range logins {
		other, found := newest[l.Status.Role]
		if !found || l.CreationTimestamp.After(other.CreationTimestamp.Time) || l.CreationTimestamp.Equal(&other.CreationTimestamp) && l.Name > other.Name {
			newest[l.Status.Role] = l
		}
	}
	for _, l := range logins {
		if by := newest[l.Status.Role]; l.Name != by.Name && by.Status.Groups.Include(l.Status.Groups) && time.Since(l.CreationTimestamp.Time) > refusalLife { // its maker has read it
			superseded = append(superseded, l)
		}
	}
	return newest, superseded
}

func (c *controller) deleteLogins(ctx context.Context, logins ...login) (err error) {
	for _, l := range logins {
		err = errors.Join(err, unlessRaced(c.Resources.Resource(ticketResource).Delete(ctx, l.Name, meta.DeleteOptions{})))
	}
	return err
}

var (
	plainName = regexp.MustCompile(`^[a-z0-9][a-z0-9._@-]{0,63}$`)
	// reservedName matches the coordinator's own user, lull's own pods' and those that userName makes up.
	reservedName = regexp.MustCompile(`^admin$|^lull\.|-[0-9a-f]{12}$`)
	otherLetters = regexp.MustCompile(`[^a-z0-9._@]+`)
)

// userName returns a Kubernetes user's name in the fleet. It is the same, if lull allows that. No two users share one.
func userName(user string) string {
	if plainName.MatchString(user) && !reservedName.MatchString(user) {
		return user
	}
	readable := strings.TrimLeft(otherLetters.ReplaceAllString(strings.ToLower(user), "-"), "._@-")
	if readable == "" {
		readable = "user"
	}
	sum := sha256.Sum256([]byte(user))
	return fmt.Sprintf("%.51s-%x", readable, sum[:6])
}
