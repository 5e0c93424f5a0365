apiVersion: v1
kind: Service
metadata:
  name: tidegraph-scheduler
spec:
  # Workers have only a lease in which to rejoin a restarted scheduler, so they must not wait for probes.
  publishNotReadyAddresses: true
  selector:
    app.kubernetes.io/name: tidegraph
    app.kubernetes.io/component: scheduler
  ports:
    - { name: control, port: 7786, targetPort: control }
    - { name: https, port: 8787, targetPort: https }
---
# A StatefulSet, because the credentials and the state are on its volume. A new pod resumes the graphs.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: tidegraph-scheduler
spec:
  serviceName: tidegraph-scheduler
  replicas: 1
  selector:
    matchLabels: &labels
      app.kubernetes.io/name: tidegraph
      app.kubernetes.io/component: scheduler
  template:
    metadata:
      labels: *labels
    spec:
      automountServiceAccountToken: false
      terminationGracePeriodSeconds: 120 # for its last snapshot
      enableServiceLinks: false # they would define variables named TIDEGRAPH_*
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
      containers:
        - name: scheduler
          image: tidegraph:0.5.0
          args: [scheduler]
          env: # rather than flags, so that commands run by `kubectl exec` find the cluster too
            - { name: TIDEGRAPH_CLUSTER_FILE, value: /data/cluster.json }
            - { name: TIDEGRAPH_LISTEN, value: "0.0.0.0:7786" }
            - { name: TIDEGRAPH_ADVERTISE, value: tidegraph-scheduler }
            - { name: TIDEGRAPH_HTTP, value: "0.0.0.0:8787" }
            - { name: TIDEGRAPH_STANDBY, value: "true" } # in case the old pod is not quite gone
            - { name: TIDEGRAPH_SPOOL_DIR, value: /data }
            - { name: TIDEGRAPH_CHECKPOINT_DIR, value: /checkpoints }
            - { name: TIDEGRAPH_MEMORY_BUDGET, value: 12GiB }
            - { name: TIDEGRAPH_MESSAGE_FORMAT, value: json }
          ports:
            - { name: control, containerPort: 7786 }
            - { name: https, containerPort: 8787 }
          readinessProbe:
            httpGet: &health { path: /healthz, port: https, scheme: HTTPS }
            periodSeconds: 5
            timeoutSeconds: 5
            failureThreshold: 6
          # Patient, because it does not answer while it reads its state.
          livenessProbe:
            httpGet: *health
            periodSeconds: 20
            timeoutSeconds: 10
            failureThreshold: 6
          resources:
            requests: { cpu: "2", memory: 16Gi }
            limits: { memory: 16Gi }
          securityContext:
            allowPrivilegeEscalation: false
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: data, mountPath: /data }
            - { name: checkpoints, mountPath: /checkpoints }
      volumes:
        - name: checkpoints
          persistentVolumeClaim: { claimName: tidegraph-checkpoints }
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: { storage: 50Gi }
