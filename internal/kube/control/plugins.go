package control

import (
	"context"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"
	core "k8s.io/api/core/v1"

	"lull.example/lull/internal/kube"
)

const (
	// maxAsking is how many nodes are asked at once, so that a few silent ones do not hold up the rest.
	maxAsking = 64
	maxAnswer = 1 << 10
)

// askNode calls a node's plugin.
func askNode(ctx context.Context, method, nodeIP, path, warrant string) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, method, "http://"+net.JoinHostPort(nodeIP, kube.NodePort)+path, nil)
	if err != nil {
		return "", err
	}
	request.Header.Set(kube.WarrantHeader, warrant)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return "", fmt.Errorf("the node at %s answered %s", nodeIP, response.Status)
	}
	text, err := io.ReadAll(io.LimitReader(response.Body, maxAnswer))
	return strings.TrimSpace(string(text)), err
}

func askEach(pods []*core.Pod, ask func(*core.Pod) error) error {
	var asking errgroup.Group
	asking.SetLimit(maxAsking)
	for _, pod := range pods {
		asking.Go(func() error { return ask(pod) })
	}
	return asking.Wait()
}

// verdicts has why each node's plugin cannot enrol containers, or "". Only a plugin knows that its runtime has NRI turned off.
type verdicts struct {
	mu     sync.Mutex
	byNode map[string]string
}

func (v *verdicts) all() map[string]string {
	v.mu.Lock()
	defer v.mu.Unlock()
	return maps.Clone(v.byNode)
}

// askPlugins keeps the verdict of a plugin that does not answer.
func (c *controller) askPlugins(ctx context.Context) error {
	nodes := c.cache.nodesByName()
	c.verdicts.mu.Lock()
	maps.DeleteFunc(c.verdicts.byNode, func(node, _ string) bool { return nodes[node] == nil })
	c.verdicts.mu.Unlock()
	return askEach(c.ownPods("agent"), func(agent *core.Pod) error {
		if !isReady(agent) {
			return nil
		}
		why, err := askNode(ctx, http.MethodGet, agent.Status.HostIP, "/ready", "")
		if err == nil {
			c.verdicts.mu.Lock()
			defer c.verdicts.mu.Unlock()
			c.verdicts.byNode[agent.Spec.NodeName] = why
		}
		return err
	})
}
