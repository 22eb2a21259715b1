# On Kubernetes, an interrupted `format` was never repeated, and a rollout ignores unready pods

- **Found by:** An independent tester (a model).
- **Symptom:** By reading: a pod that is killed after `format` has created its directory starts empty. With `Parallel`
  pod management, a rollout deletes a pod although two with lower ordinals are down.
- **Cause:** The init container tested for the directory. The StatefulSet controller checks only the pods that it has
  replaced.
- **Fix:** It tests for the file `identity`. The manifest sets `maxUnavailable: 1`, and the manual waits for all pods
  before a rollout.
- **Open:** Without the feature gate `MaxUnavailableStatefulSet`, a rollout still ignores pods that fail during it.
  `OnDelete` with evictions would obey the disruption budget, but `kubectl rollout status` of the documented upgrade
  fails with it.
- **Test:** `test_pods_serve_rotate_keys_and_scale_down`, for the format. No Kubernetes cluster was run.
