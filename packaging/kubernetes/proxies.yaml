# Autoscaled proxies, which cluster.toml does not list. See docs/kubernetes.md.
apiVersion: apps/v1
kind: Deployment
metadata: {name: cidrel-proxy}
spec:
  selector: {matchLabels: {app: cidrel-proxy}}
  template:
    metadata:
      labels: {app: cidrel-proxy}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 7400
        seccompProfile: {type: RuntimeDefault}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: topology.kubernetes.io/zone
          whenUnsatisfiable: ScheduleAnyway
          labelSelector: {matchLabels: {app: cidrel-proxy}}
      containers:
        - name: proxy
          image: cidrel
          args: [proxy, --config, /etc/cidrel/cluster.toml]
          env:
            - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
            - {name: CIDREL_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: CIDREL_ZONE, value: kubernetes}
            # With IPv6: "[$(POD_IP)]:7700", and "[::]" instead of "0.0.0.0".
            - {name: CIDREL_ADDRESS, value: "$(POD_IP):7700"}
            - {name: CIDREL_CLIENT_ADDRESS, value: "0.0.0.0:7400"}
            - {name: CIDREL_METRICS_ADDRESS, value: "0.0.0.0:8000"}
          ports:
            - {name: client, containerPort: 7400}
            - {name: metrics, containerPort: 8000}
          readinessProbe:
            httpGet: {path: /readyz, port: metrics}
            periodSeconds: 2
          livenessProbe:
            httpGet: {path: /healthz, port: metrics}
            timeoutSeconds: 5
          lifecycle:
            # The Service must stop sending new connections before the proxy closes its listener.
            preStop: {exec: {command: [sleep, "5"]}}
          resources:
            requests: {cpu: "2", memory: 2Gi}
            limits: {memory: 2Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: config, mountPath: /etc/cidrel, readOnly: true}
      volumes:
        - name: config
          projected:
            defaultMode: 0440
            sources:
              - secret:
                  name: cidrel-config
                  items: [{key: cluster.toml, path: cluster.toml}]
              - secret:
                  name: cidrel-proxy
                  items:
                    - {key: proxy.keys, path: secrets/proxy.keys}
                    - {key: proxy.crt, path: tls/proxy.crt}
                    - {key: proxy.key, path: tls/proxy.key}
---
apiVersion: v1
kind: Service
metadata: {name: cidrel-proxy}
spec:
  selector: {app: cidrel-proxy}
  ports: [{name: client, port: 7400, targetPort: client}]
---
apiVersion: autoscaling/v2
kind: HorizontalPodAutoscaler
metadata: {name: cidrel-proxy}
spec:
  scaleTargetRef: {apiVersion: apps/v1, kind: Deployment, name: cidrel-proxy}
  minReplicas: 3
  maxReplicas: 40
  metrics:
    # A polling proxy uses one core at any load, so the target must exceed one core.
    - type: Resource
      resource: {name: cpu, target: {type: AverageValue, averageValue: 1500m}}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: cidrel-proxy}
spec:
  maxUnavailable: 25%
  selector: {matchLabels: {app: cidrel-proxy}}
