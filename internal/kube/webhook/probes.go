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

// Kubernetes' defaults.
const usualPeriod, usualThreshold = 10, 3

// rewriteProbes has the helper run each of a container's probes. See the package kube/pod.
func (e Enroller) rewriteProbes(pod *core.Pod, c *core.Container) {
	for kind, probe := range map[string]*core.Probe{"startup": c.StartupProbe, "liveness": c.LivenessProbe, "readiness": c.ReadinessProbe} {
		if probe == nil {
			continue
		}
		action := describe(c, probe.ProbeHandler)
		if action == nil { // kubelet cannot run it either
			continue
		}
		if probe.Exec == nil { // kubelet expands $(NAME) and $$ in an exec probe, and nowhere else
			for i, word := range action {
				action[i] = strings.ReplaceAll(word, "$", "$$")
			}
		}
		command := []string{
			kube.Helper, "probe", "-container=" + c.Name, "-kind=" + kind,
			fmt.Sprintf("-timeout=%ds", max(probe.TimeoutSeconds, 1)), fmt.Sprintf("-period=%ds", cmp.Or(probe.PeriodSeconds, usualPeriod)),
		}
		if probe.InitialDelaySeconds > 0 {
			command = append(command, fmt.Sprintf("-delay=%ds", probe.InitialDelaySeconds))
			probe.InitialDelaySeconds = 0
		}
		if grace := probe.TerminationGracePeriodSeconds; grace != nil && *grace > 0 {
			command = append(command, fmt.Sprint("-threshold=", cmp.Or(probe.FailureThreshold, usualThreshold)), fmt.Sprintf("-grace=%ds", *grace))
			probe.TerminationGracePeriodSeconds = e.lengthened(pod, *grace)
		}
		probe.ProbeHandler = core.ProbeHandler{Exec: &core.ExecAction{Command: append(command, action...)}}
		probe.TimeoutSeconds = probeTimeout
	}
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
