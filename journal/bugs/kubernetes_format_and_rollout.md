# On Kubernetes, an interrupted `format` was never repeated, and a rollout ignored unready pods

- **Found by:** An independent tester (a model).
- **Symptom:** A pod that is killed after `format` has created its directory starts empty (by reading). With replica-0
  and replica-1 unready, the StatefulSet controller of Kubernetes 1.34 replaced replica-4, which removes the majority.
- **Cause:** The init container tested for the directory. With `Parallel` pod management, the controller checks only the
  pods that it has replaced, and its deletions ignore the disruption budget.
- **Fix:** The init container tests for the file `identity`. An admission policy refuses the controller's deletion of a
  ready pod while the StatefulSet reports an unready one, unless it scales down.
- **Cost:** The policy is a cluster-wide object. The status that it reads can be one pass of the controller old.
- **Rejected:** `maxUnavailable` needs a feature gate. `OnDelete` breaks `kubectl rollout status` of the documented
  upgrade. A `preStop` hook can wait only for the grace period, and delays a full stop. `OrderedReady` never starts a
  cluster.
- **Test:** `test_pods_serve_rotate_keys_and_scale_down`, and `test_rollout_waits_for_unready_pods_with_lower_ordinals`
  with a real API server and controller. The second fails without the policy; CI lacks those programs and skips it.
