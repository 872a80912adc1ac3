// Package control keeps a fleet and its Kubernetes cluster in step. It names the pods that are outside the fleet, knows
// which hosts' Nodes were deleted, replaces the coordinators one by one, and gives users tickets. It also serves the webhooks.
//
// Each task compares the present state of both sides, so it misses nothing while it is down, and replicas need no leader.
package control

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net/http"
	"sync/atomic"
	"time"

	meta "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/client-go/dynamic"
	"k8s.io/client-go/kubernetes"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/kube"
	"lull.example/lull/internal/kube/webhook"
)

const (
	period = time.Second
	// roundTimeout bounds one round of a task.
	roundTimeout = 20 * time.Second
	// askTimeout bounds a question on which a webhook's answer waits.
	askTimeout = time.Second
)

// Config is what the controller needs.
type Config struct {
	Cluster   kubernetes.Interface
	Resources dynamic.Interface
	Fleet     *rpc.Client // an administrator's
	Namespace string      // lull's own
	Enroller  webhook.Enroller
	Listen    string // the webhooks' address
	// WholeFleet gives every user a ticket with no groups. It is off because each could then read namespaces in which they may not exec.
	// Turn it on if all who have a role may read every enrolled service. See journal/access.md.
	WholeFleet bool
}

type controller struct {
	Config
	cache  *clusterCache
	status atomic.Pointer[api.Status] // nil while no coordinator answers

	certificate atomic.Pointer[tls.Certificate] // the webhooks'

	verdicts   verdicts
	unanswered time.Time // since when replaceCoordinators has found no status
}

// Run serves until ctx ends.
func Run(ctx context.Context, config Config) (err error) {
	c := &controller{Config: config, verdicts: verdicts{byNode: map[string]string{}}}
	c.Enroller.OwnerOfJob = c.ownerOfJob
	c.cache, err = watchCluster(ctx, c.Cluster, c.Resources)
	if err != nil {
		return err
	}
	go repeat(ctx, "keep the webhooks' certificate", period, c.keepCertificate)
	go repeat(ctx, "read the fleet's status", period, c.readStatus)
	go repeat(ctx, "name what is outside the fleet", period, (&outsideTask{controller: c}).round)
	go repeat(ctx, "list the nodes", period, c.listNodes)
	go repeat(ctx, "delete stranded pods", period, c.deleteStrandedPods)
	go repeat(ctx, "replace coordinators", period, c.replaceCoordinators)
	go repeat(ctx, "ask the nodes' plugins", settling, c.askPlugins)
	go repeat(ctx, "bound grace periods", period, c.boundDeletions)
	go repeat(ctx, "spare deleted pods", period, c.spareDeletedPods)
	go repeat(ctx, "issue tickets", period/4, c.issueTickets)
	go repeat(ctx, "review tickets", reviewPeriod, c.reviewTickets)
	go repeat(ctx, "review deleted tickets", reviewPeriod, c.reviewLedger)

	server := &http.Server{Addr: c.Listen, Handler: webhook.Handler(c.Enroller, c.isEnrolled, c.mustWait), ReadHeaderTimeout: roundTimeout}
	server.TLSConfig = &tls.Config{GetCertificate: c.servedCertificate}
	context.AfterFunc(ctx, func() { _ = server.Close() })
	err = server.ListenAndServeTLS("", "")
	if ctx.Err() != nil {
		return nil
	}
	return err
}

// repeat runs a task's rounds, and logs each new error once.
func repeat(ctx context.Context, task string, period time.Duration, round func(context.Context) error) {
	for told := ""; ctx.Err() == nil; notify.Sleep(ctx, period) {
		bounded, cancel := context.WithTimeout(ctx, roundTimeout)
		err := round(bounded)
		cancel()
		if err == nil {
			told = ""
		} else if err.Error() != told {
			told = err.Error()
			slog.Warn("cannot "+task, "error", err)
		}
	}
}

func (c *controller) readStatus(ctx context.Context) error {
	status, err := api.GetStatus.Call(ctx, c.Fleet, api.None{})
	if err != nil {
		c.status.Store(nil)
		return err
	}
	c.status.Store(&status)
	return nil
}

// mustWait reports whether a pod's eviction has to wait for a pause. It asks afresh, and fails if no coordinator answers.
func (c *controller) mustWait(namespace, name string) (bool, error) {
	if pod := c.cache.pod(namespace, name); pod != nil && !c.isOwn(pod) && pod.Annotations[kube.ProofAnnotation] == "" {
		return false, nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), askTimeout)
	defer cancel()
	status, err := api.GetStatus.Call(ctx, c.Fleet, api.None{})
	if last := c.status.Load(); err != nil && last != nil { // a busy leader may be slow for every replica
		return isHeld(last), err
	}
	return isHeld(&status), err
}

func (c *controller) ownerOfJob(namespace, name string) (*meta.OwnerReference, error) {
	ctx, cancel := context.WithTimeout(context.Background(), askTimeout)
	defer cancel()
	job, err := c.Cluster.BatchV1().Jobs(namespace).Get(ctx, name, meta.GetOptions{})
	if err != nil {
		return nil, unlessRaced(err)
	}
	return meta.GetControllerOf(job), nil
}

func isHeld(status *api.Status) bool {
	return status.State == api.Paused || status.Stopping || len(status.Holds) > 0
}

// isEnrolled asks the API server if the cache says no, since a pod may follow its namespace's label at once.
func (c *controller) isEnrolled(name string) bool {
	if c.cache.isEnrolled(name) {
		return true
	}
	ctx, cancel := context.WithTimeout(context.Background(), askTimeout)
	defer cancel()
	namespace, err := c.Cluster.CoreV1().Namespaces().Get(ctx, name, meta.GetOptions{})
	return err == nil && namespace.Labels[kube.EnrolLabel] == "true"
}
