# A rollout ignores the disruption budget, and the unready pods that it has yet to replace. This
# policy delays its deletion of a ready pod until all are ready. It serves every namespace.
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicy
metadata: {name: cidrel-replica-rollout}
spec:
  paramKind: {apiVersion: apps/v1, kind: StatefulSet}
  matchConstraints:
    objectSelector: {matchLabels: {app: cidrel-replica}}
    resourceRules:
      - {apiGroups: [""], apiVersions: [v1], operations: [DELETE], resources: [pods]}
  matchConditions:
    - name: is-controller
      expression: >-
        request.userInfo.username in ['system:kube-controller-manager',
        'system:serviceaccount:kube-system:statefulset-controller']
  variables:
    - name: is_ready
      expression: >-
        oldObject.?status.?conditions.orValue([]).exists(condition,
        condition.type == 'Ready' && condition.status == 'True')
    - name: is_scaled_away
      expression: int(oldObject.metadata.name.split('-')[1]) >= params.spec.replicas
  validations:
    - expression: >-
        !variables.is_ready || variables.is_scaled_away ||
        params.?status.?readyReplicas.orValue(0) >= params.spec.replicas
      message: the rollout waits until every replica is ready
---
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicyBinding
metadata: {name: cidrel-replica-rollout}
spec:
  policyName: cidrel-replica-rollout
  validationActions: [Deny]
  paramRef: {name: replica, parameterNotFoundAction: Allow}
