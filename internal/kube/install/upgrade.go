package install

import (
	"context"

	apierrors "k8s.io/apimachinery/pkg/api/errors"
	meta "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"
)

// EndRollingUpdates leaves the replacement of some StatefulSets' pods to the controller. It passes over those that do not exist.
func (c Cluster) EndRollingUpdates(ctx context.Context, names []string) error {
	const patch = `{"spec":{"updateStrategy":{"type":"OnDelete","rollingUpdate":null}}}`
	for _, name := range names {
		_, err := c.Client.AppsV1().StatefulSets(c.Namespace).Patch(ctx, name, types.MergePatchType, []byte(patch), meta.PatchOptions{})
		if err != nil && !apierrors.IsNotFound(err) {
			return err
		}
	}
	return nil
}
