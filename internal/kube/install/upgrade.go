package install

import (
	"context"
	"fmt"
	"slices"

	apps "k8s.io/api/apps/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	meta "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"
)

// upgradeManager is the name under which the API server records the fields that EndRollingUpdates sets.
const upgradeManager = "lull-upgrade"

// EndRollingUpdates leaves the replacement of some StatefulSets' pods to the controller. It passes over those that do not exist.
func (c Cluster) EndRollingUpdates(ctx context.Context, names []string) error {
	const patch = `{"spec":{"updateStrategy":{"type":"OnDelete","rollingUpdate":null}}}`
	for _, name := range names {
		set, err := c.Client.AppsV1().StatefulSets(c.Namespace).Patch(ctx, name, types.MergePatchType, []byte(patch), meta.PatchOptions{FieldManager: upgradeManager})
		if err == nil {
			err = c.disown(ctx, set)
		}
		if err != nil && !apierrors.IsNotFound(err) {
			return err
		}
	}
	return nil
}

// disown gives up the fields that EndRollingUpdates has set. A rollback removes only fields of which Helm is the sole manager.
func (c Cluster) disown(ctx context.Context, set *apps.StatefulSet) error {
	i := slices.IndexFunc(set.ManagedFields, func(e meta.ManagedFieldsEntry) bool { return e.Manager == upgradeManager })
	if i < 0 {
		return nil
	}
	entry := fmt.Sprint("/metadata/managedFields/", i)
	patch := fmt.Appendf(nil, `[{"op":"test","path":%q,"value":%q},{"op":"remove","path":%q}]`, entry+"/manager", upgradeManager, entry)
	_, err := c.Client.AppsV1().StatefulSets(c.Namespace).Patch(ctx, set.Name, types.JSONPatchType, patch, meta.PatchOptions{})
	return err
}
