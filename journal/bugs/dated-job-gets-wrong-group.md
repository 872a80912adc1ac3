# A Job whose name ended in a date joined the wrong group

Found by a model tester of Kubernetes. `backfill-20270109` joined `backfill`.

**Cause.** Any eight digits were taken for a CronJob's time.

**Fix.** The webhook reads the Job's owner.

**Cost.** One call to the API server for each pod of a Job.

**Test.** `TestGroupsAreNamedAfterWorkloads` in internal/kube/webhook.
