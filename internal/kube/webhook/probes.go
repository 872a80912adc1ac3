package webhook

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	core "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/util/intstr"

	"lull.example/lull/internal/kube"
)

// probeTimeout is the timeout that kubelet is given, in seconds. The helper keeps the probe's own, in fleet time.
const probeTimeout = 24 * 60 * 60

// rewriteProbes has the helper run each of a container's probes. See the package kube/pod.
func rewriteProbes(c *core.Container, grace int64) {
	for _, probe := range []*core.Probe{c.StartupProbe, c.LivenessProbe, c.ReadinessProbe} {
		if probe == nil {
			continue
		}
		action := describe(c, probe.ProbeHandler)
		if action == nil { // kubelet cannot run it either
			continue
		}
		command := slices.Concat([]string{kube.Helper, "probe", fmt.Sprint(max(probe.TimeoutSeconds, 1))}, action)
		probe.ProbeHandler = core.ProbeHandler{Exec: &core.ExecAction{Command: command}}
		probe.TimeoutSeconds = probeTimeout
		if probe != c.ReadinessProbe && probe.TerminationGracePeriodSeconds == nil && grace > 0 {
			probe.TerminationGracePeriodSeconds = new(grace) // or a hung container would get the pod's lengthened grace
		}
	}
}

// rewritePreStop has the helper wait out a pause before the container's own hook, if it has one.
func rewritePreStop(c *core.Container) {
	c.Lifecycle = cmp.Or(c.Lifecycle, &core.Lifecycle{})
	var action []string
	if hook := c.Lifecycle.PreStop; hook != nil && hook.Sleep != nil {
		action = []string{"sleep", fmt.Sprint(hook.Sleep.Seconds)}
	} else if hook != nil {
		action = describe(c, core.ProbeHandler{Exec: hook.Exec, HTTPGet: hook.HTTPGet})
	}
	c.Lifecycle.PreStop = &core.LifecycleHandler{Exec: &core.ExecAction{Command: slices.Concat([]string{kube.Helper, "stop"}, action)}}
}

// describe writes a handler as the helper's arguments. It returns nil for one that is not valid.
func describe(c *core.Container, handler core.ProbeHandler) []string {
	var words []string
	switch get, tcp := handler.HTTPGet, handler.TCPSocket; {
	case handler.Exec != nil && len(handler.Exec.Command) > 0:
		return slices.Concat([]string{"exec"}, handler.Exec.Command)
	case get != nil && portOf(c, get.Port) != "":
		words = []string{strings.ToLower(string(cmp.Or(get.Scheme, core.URISchemeHTTP))), get.Host, portOf(c, get.Port), get.Path}
		for _, header := range get.HTTPHeaders {
			words = append(words, header.Name, header.Value)
		}
	case tcp != nil && portOf(c, tcp.Port) != "":
		words = []string{"tcp", tcp.Host, portOf(c, tcp.Port)}
	case handler.GRPC != nil:
		words = []string{"grpc", fmt.Sprint(handler.GRPC.Port), *cmp.Or(handler.GRPC.Service, new(""))}
	}
	for i, word := range words {
		words[i] = strings.ReplaceAll(word, "$(", "$$(") // kubelet expands $(NAME) in an exec probe, and in no other
	}
	return words
}

func portOf(c *core.Container, port intstr.IntOrString) string {
	if port.Type == intstr.Int {
		return port.String()
	}
	for _, named := range c.Ports {
		if named.Name == port.StrVal {
			return fmt.Sprint(named.ContainerPort)
		}
	}
	return ""
}
