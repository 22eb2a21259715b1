# Five replicas, whose pods have their names in cluster.toml. See docs/kubernetes.md.
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: replica}
spec:
  replicas: 5
  serviceName: cidrel
  # No replica is ready until its peers run.
  podManagementPolicy: Parallel
  # With the feature gate MaxUnavailableStatefulSet, a rollout then counts every unready pod.
  updateStrategy: {rollingUpdate: {maxUnavailable: 1}}
  selector: {matchLabels: {app: cidrel-replica}}
  template:
    metadata:
      labels: {app: cidrel-replica}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 7400
        # A recursive chown after a power loss would make the data directory appear to be a copy.
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      topologySpreadConstraints:
        - maxSkew: 1
          # In fewer zones, one zone would hold a majority.
          minDomains: 3
          topologyKey: topology.kubernetes.io/zone
          whenUnsatisfiable: DoNotSchedule
          labelSelector: {matchLabels: {app: cidrel-replica}}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector: {matchLabels: {app: cidrel-replica}}
      initContainers:
        # A replacement volume must not be formatted, so this acts only during the founding.
        - name: format
          image: cidrel
          command:
            - sh
            - -c
            - >-
              [ "$IS_FOUNDING" != true ] || [ -e "/var/lib/cidrel/$POD_NAME/identity" ] ||
              cidrel format --config /etc/cidrel/cluster.toml --name "$POD_NAME"
          env:
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - name: IS_FOUNDING
              valueFrom: {configMapKeyRef: {name: cidrel-founding, key: enabled, optional: true}}
          securityContext: &security_context
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts: &volume_mounts
            - {name: config, mountPath: /etc/cidrel, readOnly: true}
            - {name: data, mountPath: /var/lib/cidrel}
      containers:
        - name: replica
          image: cidrel
          args: [replica, --config, /etc/cidrel/cluster.toml, --name, $(POD_NAME)]
          env:
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
          ports:
            - {name: metrics, containerPort: 8310}
          readinessProbe:
            httpGet: {path: /readyz, port: metrics}
            periodSeconds: 2
          resources:
            requests: {cpu: "4", memory: 16Gi}
            limits: {memory: 16Gi}
          securityContext: *security_context
          volumeMounts: *volume_mounts
      volumes:
        - name: config
          projected:
            defaultMode: 0440
            sources:
              - secret:
                  name: cidrel-config
                  items: [{key: cluster.toml, path: cluster.toml}]
              - secret:
                  name: cidrel-replica
                  items:
                    - {key: cluster.keys, path: secrets/cluster.keys}
                    - {key: request-id.key, path: secrets/request-id.key}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: 500Gi}}
---
apiVersion: v1
kind: Service
metadata: {name: cidrel}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app: cidrel-replica}
  ports:
    - {name: node-tcp, port: 8300, protocol: TCP}
    - {name: node-udp, port: 8300, protocol: UDP}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: cidrel-replica}
spec:
  maxUnavailable: 1
  selector: {matchLabels: {app: cidrel-replica}}
