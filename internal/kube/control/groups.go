package control

import (
	"context"
	"maps"
	"slices"
	"strings"

	authorization "k8s.io/api/authorization/v1"
	core "k8s.io/api/core/v1"
	meta "k8s.io/apimachinery/pkg/apis/meta/v1"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/kube"
)

// A user gets the groups whose memory they could read anyway, with `kubectl exec`. A group's name has no namespace in it,
// and any pod may choose its own. So a group counts only while the user may exec in every namespace that has a pod of it.

// namespacesByGroup returns those in which each group has an enrolled pod.
func (c *controller) namespacesByGroup() map[string][]string {
	found := map[string][]string{}
	for _, pod := range list[core.Pod](c.cache.pods) {
		main := pod.Annotations[kube.GroupAnnotation]
		if pod.Annotations[kube.ProofAnnotation] != c.Enroller.Key.Proof(pod.Namespace, main) {
			continue
		}
		groups := []string{kube.HookGroup(pod.Annotations)}
		for _, container := range slices.Concat(pod.Spec.InitContainers, pod.Spec.Containers) {
			if group, _ := kube.Member(pod.Name, pod.Annotations, container.Name); container.Name != kube.GateContainer {
				groups = append(groups, group)
			}
		}
		for _, group := range groups {
			if !slices.Contains(found[group], pod.Namespace) {
				found[group] = append(found[group], pod.Namespace)
			}
		}
	}
	return found
}

// execRights asks the API server where a user may exec, once for each namespace.
type execRights struct {
	*controller
	spec  kube.TicketSpec
	known map[string]bool
}

func (c *controller) rightsOf(spec kube.TicketSpec) execRights {
	return execRights{c, spec, map[string]bool{}}
}

func (r execRights) inAll(ctx context.Context, namespaces ...string) (bool, error) {
	for _, namespace := range namespaces {
		if _, isKnown := r.known[namespace]; !isKnown {
			allowed, err := r.review(ctx, r.spec, authorization.ResourceAttributes{Namespace: namespace, Resource: "pods", Subresource: "exec", Verb: "create"})
			if err != nil {
				return false, err
			}
			r.known[namespace] = allowed
		}
		if !r.known[namespace] {
			return false, nil
		}
	}
	return true, nil
}

// hasWholeFleet reports whether a user's ticket needs no groups.
func (r execRights) hasWholeFleet(ctx context.Context, role api.Role) (bool, error) {
	if r.WholeFleet || role == api.RoleAdmin {
		return true, nil
	}
	return r.inAll(ctx, meta.NamespaceAll)
}

// grant returns the answer to a login with a role, but for its ticket.
func (c *controller) grant(ctx context.Context, spec kube.TicketSpec, role api.Role) (*kube.TicketStatus, error) {
	rights := c.rightsOf(spec)
	if isWhole, err := rights.hasWholeFleet(ctx, role); isWhole || err != nil {
		return &kube.TicketStatus{Role: role}, err
	}
	var groups []string
	namespaces := map[string]bool{}
	for group, homes := range c.namespacesByGroup() {
		if listed, _ := api.ParseGroups(group); string(listed) != group || group == "" || strings.Contains(group, ",") { // in a list, it would be other groups
			continue
		}
		allowed, err := rights.inAll(ctx, homes...)
		if err != nil {
			return nil, err
		}
		if !allowed {
			continue
		}
		groups = append(groups, group)
		for _, home := range homes {
			namespaces[home] = true
		}
	}
	if len(groups) == 0 {
		return &kube.TicketStatus{Refusal: "lull lets you read only the workloads of namespaces in which you may exec, and you have none that is enrolled; ask for the right to create pods/exec in yours"}, nil
	}
	listed, err := api.ParseGroups(strings.Join(groups, ","))
	if err != nil {
		return &kube.TicketStatus{Refusal: "your namespaces have too many workloads: " + err.Error()}, nil //nolint:nilerr // asking again would not help
	}
	return &kube.TicketStatus{Role: role, Groups: listed, Namespaces: slices.Sorted(maps.Keys(namespaces))}, nil
}

// keepsGroups reports whether a login's user may still exec in its namespaces, and in any other in which one of its groups now has a pod.
func (c *controller) keepsGroups(ctx context.Context, l login, namespacesByGroup map[string][]string) (bool, error) {
	rights := c.rightsOf(l.Spec)
	if l.Status.Groups == "" || c.WholeFleet {
		return rights.hasWholeFleet(ctx, l.Status.Role)
	}
	namespaces := slices.Clone(l.Status.Namespaces)
	for group := range strings.SplitSeq(string(l.Status.Groups), ",") {
		namespaces = append(namespaces, namespacesByGroup[group]...)
	}
	return rights.inAll(ctx, namespaces...)
}
